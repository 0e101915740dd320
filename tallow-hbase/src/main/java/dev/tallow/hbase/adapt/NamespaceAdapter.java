package dev.tallow.hbase.adapt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.util.Bytes;

/** Derives the properties that a namespace can have at one site. Every change is reversible. */
public record NamespaceAdapter(Connection connection) {
  static final String SERVER_GROUP_KEY = "hbase.rsgroup.name";
  private static final Pattern LIMIT_KEYS =
      Pattern.compile("hbase\\.namespace\\.quota\\.max(tables|regions)");

  /**
   * Returns the properties for a namespace whose tables are still being created. HBase accepts a
   * limit below a namespace's usage, and then refuses to create the same tables again.
   */
  public Map<String, String> adaptForLoading(Map<String, String> properties) throws IOException {
    Attributes attributes = new Attributes(adaptForServing(properties));
    attributes.suspendKeys(LIMIT_KEYS);
    return attributes.toMap();
  }

  /** Returns the properties for a namespace that has all of its tables. */
  public Map<String, String> adaptForServing(Map<String, String> properties) throws IOException {
    Attributes attributes = new Attributes(properties).undoChanges();
    String group = attributes.findValue(SERVER_GROUP_KEY);
    if (group != null && !new SiteProbe(connection).acceptsServerGroup(group)) {
      attributes.suspendKey(SERVER_GROUP_KEY);
    }
    return attributes.toMap();
  }

  /** Returns a warning for each suspended attribute of {@code namespace} and of its tables. */
  public List<String> readWarnings(String namespace) throws IOException {
    try (Admin admin = connection.getAdmin()) {
      List<String> warnings =
          new ArrayList<>(listWarnings(admin.getNamespaceDescriptor(namespace)));
      admin
          .listTableDescriptorsByNamespace(Bytes.toBytes(namespace))
          .forEach(table -> warnings.addAll(TableAdapter.listWarnings(table)));
      return warnings;
    }
  }

  /** Returns a warning for each suspended property of {@code namespace}. */
  public static List<String> listWarnings(NamespaceDescriptor namespace) {
    return new Attributes(namespace.getConfiguration())
        .describeSuspensions("namespace " + namespace.getName())
        .toList();
  }
}
