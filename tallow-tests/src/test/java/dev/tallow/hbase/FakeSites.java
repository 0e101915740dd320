package dev.tallow.hbase;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;

/** Sites whose root is a local directory, and whose HBase is a test's handler. */
public final class FakeSites {
  private FakeSites() {}

  /** Returns settings whose source has {@code directory} as its root and its configuration. */
  public static Settings createSettings(Path directory) throws IOException {
    Files.writeString(
        Files.createDirectories(directory).resolve("hbase-site.xml"),
        "<configuration><property><name>hbase.rootdir</name><value>%s</value></property></configuration>"
            .formatted(directory.toUri()));
    return new Settings(Map.of(SiteSettings.SOURCE_HBASE_CONFIG.key(), directory.toString()));
  }

  /** Returns a site whose connection is that of {@link #createConnection}. */
  public static HBaseSite createSite(Path directory, InvocationHandler admin)
      throws IOException, ReflectiveOperationException {
    HBaseSite site = HBaseSite.load(createSettings(directory), SiteSettings.SOURCE_HBASE_CONFIG);
    Field connection = HBaseSite.class.getDeclaredField("connection");
    connection.setAccessible(true);
    connection.set(site, createConnection(admin));
    return site;
  }

  /** Returns a connection whose scans are empty, and whose {@link Admin} calls {@code admin}. */
  public static Connection createConnection(InvocationHandler admin) {
    return createProxy(Connection.class, admin);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler admin) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getConnection" -> createConnection(admin);
              case "getAdmin" -> createProxy(Admin.class, admin);
              case "getTable" -> createProxy(Table.class, admin);
              case "getScanner" -> createProxy(ResultScanner.class, admin);
              case "next", "close" -> null;
              default -> admin.invoke(proxy, method, arguments);
            });
  }
}
