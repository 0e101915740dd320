package dev.tallow.plugin;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The classes and members that a class file refers to. See chapter 4.4 of the JVM specification.
 */
final class ConstantPool {
  private static final int UTF8 = 1;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  private static final int CLASS = 7;
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int INTERFACE_METHOD = 11;
  private static final int METHOD_HANDLE = 15;
  private static final int METHOD_TYPE = 16;

  /** The magic number and the version. */
  private static final int HEADER_BYTES = 8;

  private final Map<Integer, String> texts = new HashMap<>();
  private final Map<Integer, Entry> entries = new TreeMap<>();

  /** A field, method or constructor. {@code owner} is a name for {@link Class#forName}. */
  record Member(String owner, String name, String descriptor) {}

  private record Entry(int tag, int firstIndex, int secondIndex) {}

  ConstantPool(DataInputStream input) throws IOException {
    input.skipNBytes(HEADER_BYTES);
    int count = input.readUnsignedShort();
    for (int index = 1; index < count; index++) {
      int tag = input.readUnsignedByte();
      switch (tag) {
        case UTF8 -> texts.put(index, input.readUTF());
        case CLASS, STRING, METHOD_TYPE ->
            entries.put(index, new Entry(tag, input.readUnsignedShort(), 0));
        case METHOD_HANDLE -> input.skipNBytes(1 + Short.BYTES);
        case LONG, DOUBLE -> {
          input.skipNBytes(Long.BYTES);
          index++;
        }
        default ->
            entries.put(
                index, new Entry(tag, input.readUnsignedShort(), input.readUnsignedShort()));
      }
    }
  }

  List<String> listClassNames() {
    return entries.values().stream()
        .filter(entry -> entry.tag() == CLASS)
        .map(this::getClassName)
        .toList();
  }

  List<Member> listMembers() {
    List<Member> members = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (entry.tag() >= FIELD && entry.tag() <= INTERFACE_METHOD) {
        Entry owner = Objects.requireNonNull(entries.get(entry.firstIndex()));
        Entry signature = Objects.requireNonNull(entries.get(entry.secondIndex()));
        members.add(
            new Member(
                getClassName(owner),
                getText(signature.firstIndex()),
                getText(signature.secondIndex())));
      }
    }
    return members;
  }

  private String getClassName(Entry entry) {
    return getText(entry.firstIndex()).replace('/', '.');
  }

  private String getText(int index) {
    return Objects.requireNonNull(texts.get(index));
  }
}
