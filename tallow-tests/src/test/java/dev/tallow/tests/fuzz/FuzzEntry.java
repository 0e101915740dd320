package dev.tallow.tests.fuzz;

import java.io.File;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The class that Jazzer drives. Jazzer scans its whole class path at start, which with HBase on it
 * takes longer than the fuzzing and more than the heap. So the target has a class loader of its
 * own.
 */
public final class FuzzEntry {
  private static MethodHandle check;

  private FuzzEntry() {}

  public static void fuzzerInitialize() throws IOException, ReflectiveOperationException {
    List<URL> urls = new ArrayList<>();
    for (String entry : System.getProperty("fuzz.classpath").split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    Thread.currentThread().setContextClassLoader(loader);
    Class<?> type = loader.loadClass(System.getProperty("fuzz.target"));
    check =
        MethodHandles.publicLookup()
            .unreflect(type.getMethod("checkInput", byte[].class))
            .bindTo(type.getConstructor().newInstance());
  }

  public static void fuzzerTestOneInput(byte[] input) throws Throwable {
    check.invoke(input);
  }
}
