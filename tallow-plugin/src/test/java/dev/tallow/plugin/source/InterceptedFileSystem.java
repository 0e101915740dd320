package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The local filesystem, with a callback before each listing and each read of attributes. */
final class InterceptedFileSystem extends RawLocalFileSystem {
  interface Interceptor {
    void intercept(Path path) throws IOException;
  }

  private static final class InterceptorConfiguration extends Configuration {
    private final Interceptor interceptor;

    InterceptorConfiguration(Interceptor interceptor) {
      this.interceptor = interceptor;
    }
  }

  static Configuration createConfiguration(Interceptor interceptor) {
    Configuration configuration = new InterceptorConfiguration(interceptor);
    configuration.set("fs.file.impl", InterceptedFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    return configuration;
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    ((InterceptorConfiguration) getConf()).interceptor.intercept(path);
    return super.listStatus(path);
  }

  @Override
  public Map<String, byte[]> getXAttrs(Path path) throws IOException {
    ((InterceptorConfiguration) getConf()).interceptor.intercept(path);
    return super.getXAttrs(path);
  }
}
