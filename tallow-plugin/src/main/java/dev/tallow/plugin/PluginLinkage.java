package dev.tallow.plugin;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.util.VersionInfo;
import org.slf4j.LoggerFactory;

/**
 * Proves that this process's HBase has every class and member that the plugin uses. Many are
 * private APIs, which patch releases change, and the JVM resolves each only on first use, such as
 * in the middle of a flush.
 */
public final class PluginLinkage {
  private static final String PACKAGE = "dev.tallow.plugin.";
  private static final List<String> SOURCE_CLASSES =
      Stream.of(
              "SourceRegionObserver",
              "SourceRegionServerObserver",
              "SourceMasterObserver",
              "WalCleaner",
              "HFileCleaner")
          .map(name -> PACKAGE + "source." + name)
          .toList();
  private static final Map<List<String>, Optional<String>> FAULTS = new ConcurrentHashMap<>();

  private PluginLinkage() {}

  /** Returns why the source plugin must stay inactive in this process. */
  public static Optional<String> findSourceFault() {
    return FAULTS.computeIfAbsent(SOURCE_CLASSES, PluginLinkage::describeFault);
  }

  /** Returns why {@code coprocessor} must stay inactive in this process. */
  public static Optional<String> findFault(Class<?> coprocessor) {
    return FAULTS.computeIfAbsent(List.of(coprocessor.getName()), PluginLinkage::describeFault);
  }

  private static Optional<String> describeFault(List<String> rootClasses) {
    try {
      resolveClasses(rootClasses);
      return Optional.empty();
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      String fault =
          "the plugin is inactive, because it does not link with HBase %s (%s); install a version of HBase that docs/plugin.md lists"
              .formatted(VersionInfo.getVersion(), e);
      LoggerFactory.getLogger(PluginLinkage.class).error("Tallow: {}", fault, e);
      return Optional.of(fault);
    }
  }

  /** Resolves the references of {@code rootClasses}, and of the plugin's classes among those. */
  private static void resolveClasses(List<String> rootClasses)
      throws IOException, ReflectiveOperationException {
    Set<String> visited = new HashSet<>(rootClasses);
    Deque<String> pending = new ArrayDeque<>(rootClasses);
    while (!pending.isEmpty()) {
      Class<?> type = loadClass(pending.remove());
      ConstantPool pool;
      try (InputStream file =
          type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
        pool = new ConstantPool(new DataInputStream(new BufferedInputStream(file)));
      }
      for (String name : pool.listClassNames()) {
        loadClass(name);
        if (name.startsWith(PACKAGE) && visited.add(name)) {
          pending.add(name);
        }
      }
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (ConstantPool.Member member : pool.listMembers()) {
        if (!member.owner().startsWith("java.") && !member.owner().startsWith("[")) {
          resolveMember(lookup, member);
        }
      }
    }
  }

  /** A reference does not say whether its member is static; the wrong kind is an access error. */
  private static void resolveMember(MethodHandles.Lookup lookup, ConstantPool.Member member)
      throws ReflectiveOperationException {
    Class<?> owner = loadClass(member.owner());
    boolean isField = !member.descriptor().startsWith("(");
    if (isField && owner == PrivateField.class && lookup.lookupClass() != owner) {
      PrivateField.valueOf(member.name()).getField();
    }
    MethodType type =
        MethodType.fromMethodDescriptorString(
            (isField ? "()" : "") + member.descriptor(), PluginLinkage.class.getClassLoader());
    boolean isConstructor = member.name().equals("<init>");
    try {
      if (isField) {
        lookup.findGetter(owner, member.name(), type.returnType());
      } else if (isConstructor) {
        lookup.findConstructor(owner, type);
      } else {
        lookup.findVirtual(owner, member.name(), type);
      }
    } catch (IllegalAccessException e) {
      if (isField) {
        lookup.findStaticGetter(owner, member.name(), type.returnType());
      } else if (!isConstructor) {
        lookup.findStatic(owner, member.name(), type);
      } else if (owner != lookup.lookupClass().getSuperclass()) {
        throw e;
      }
    }
  }

  private static Class<?> loadClass(String name) throws ClassNotFoundException {
    return Class.forName(name, false, PluginLinkage.class.getClassLoader());
  }
}
