package dev.tallow.common.objectstore;

import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.OverlappingStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores a path component that a file system refuses as nested directories. A namespace's name
 * alone may reach the limit, and a tenant's id is longer.
 */
public final class LongNameStore implements OverlappingStore {
  private static final int MAX_COMPONENT_BYTES = 255;

  /** A character has at most 4 bytes, so only such a component can exceed the limit. */
  private static final Pattern LONG_COMPONENT = Pattern.compile("[^/]{64,}");

  private static final Pattern PREFIX = Pattern.compile("[^/]{60}(?=[^/])");
  private static final Pattern PREFIX_DIRECTORY = Pattern.compile("([^/]{60})\\+");

  private final ObjectStore delegate;

  public LongNameStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return delegate.create(encodeName(name), content);
  }

  @Override
  public boolean createAfter(Prerequisite prerequisite, String name, byte[] content)
      throws IOException {
    return OverlappingStore.createInOrder(delegate, prerequisite, encodeName(name), content);
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    delegate.createUnique(encodeName(name), content);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    delegate.replace(encodeName(name), content);
  }

  @Override
  public void replaceDurably(String name, byte[] content) throws IOException {
    delegate.replaceDurably(encodeName(name), content);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return delegate.read(encodeName(name));
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    return delegate.readUpTo(encodeName(name), offset, maxLength);
  }

  @Override
  public Optional<String> createTrashDirectory() throws IOException {
    return delegate.createTrashDirectory();
  }

  @Override
  public boolean delete(String name, String trashDirectory) throws IOException {
    return delegate.delete(encodeName(name), trashDirectory);
  }

  @Override
  public void delete(String name) throws IOException {
    delegate.delete(encodeName(name));
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    addEntries(encodeName(directory), "", entries);
    entries.sort(Comparator.comparing(Entry::name));
    return entries;
  }

  private void addEntries(String directory, String prefix, List<Entry> entries) throws IOException {
    for (Entry entry : delegate.list(directory)) {
      Matcher matcher = PREFIX_DIRECTORY.matcher(entry.name());
      if (entry.directory() && matcher.matches()) {
        String separator = directory.isEmpty() || directory.endsWith("/") ? "" : "/";
        addEntries(directory + separator + entry.name(), prefix + matcher.group(1), entries);
      } else {
        entries.add(
            new Entry(
                prefix + entry.name(), entry.directory(), entry.size(), entry.modifiedTime()));
      }
    }
  }

  private static String encodeName(String name) {
    return LONG_COMPONENT
        .matcher(name)
        .replaceAll(component -> Matcher.quoteReplacement(encodeComponent(component.group())));
  }

  private static String encodeComponent(String component) {
    return component.getBytes(StandardCharsets.UTF_8).length > MAX_COMPONENT_BYTES
        ? PREFIX.matcher(component).replaceAll("$0+/")
        : component;
  }
}
