package dev.tallow.plugin;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Loads a copy of the plugin that refers to one of HBase's symbols by a name that HBase lacks. */
public final class RenamingClassLoader extends ClassLoader {
  private final String symbol;

  public RenamingClassLoader(String symbol) {
    super(RenamingClassLoader.class.getClassLoader());
    this.symbol = symbol;
  }

  @Override
  public InputStream getResourceAsStream(String name) {
    try (InputStream file = super.getResourceAsStream(name)) {
      return new ByteArrayInputStream(
          new String(file.readAllBytes(), StandardCharsets.ISO_8859_1)
              .replace(symbol, symbol.substring(1) + "_")
              .getBytes(StandardCharsets.ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.tallow.plugin.") || findLoadedClass(name) != null) {
      return super.loadClass(name, resolve);
    }
    try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = file.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
