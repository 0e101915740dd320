package dev.tallow.hbase.restore;

import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.OwnerGrants;
import dev.tallow.hbase.adapt.NamespaceAdapter;
import dev.tallow.remote.restore.RestoreSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;

/**
 * The namespace that a restore publishes in. It gets the tenant's settings only if that job has
 * created it.
 */
record TargetNamespace(Admin admin, RestoreSpec spec) {
  /**
   * Holds the creating job's id: in the target namespace, and after the publication in the staging
   * namespace.
   */
  private static final String CREATOR_KEY = "tallow.restore.creator";

  private String getName() {
    return spec.request().toNamespace();
  }

  void createIfAbsent(NamespaceSettings settings) throws IOException {
    Map<String, String> properties =
        new HashMap<>(
            new NamespaceAdapter(admin.getConnection()).adaptForLoading(settings.properties()));
    properties.put(CREATOR_KEY, spec.id());
    NamespaceSettingsConverter.createNamespace(admin, getName(), properties);
  }

  boolean isCreatedByJob() throws IOException {
    // Another server records the publication before it removes the property, so that is read last.
    return hasCreatorProperty(getName())
        || hasCreatorProperty(HBaseRestoreTarget.getStagingNamespace(spec));
  }

  private boolean hasCreatorProperty(String namespace) throws IOException {
    return NamespaceSettingsConverter.hasNamespace(admin, namespace)
        && spec.id()
            .equals(admin.getNamespaceDescriptor(namespace).getConfigurationValue(CREATOR_KEY));
  }

  /** Must precede {@link #applySettings}. */
  void recordPublication() throws IOException {
    CloneMarker.recordPublication(
        admin,
        HBaseRestoreTarget.getStagingNamespace(spec),
        isCreatedByJob() ? Map.of(CREATOR_KEY, spec.id()) : Map.of());
  }

  /** Applies the published tables' settings and possibly the namespace's, and returns warnings. */
  List<String> applySettings(NamespaceSettings settings) throws IOException {
    boolean isCreator = isCreatedByJob();
    Map<String, String> tableNames =
        spec.tables().stream()
            .collect(Collectors.toMap(RestoreSpec.Table::source, RestoreSpec.Table::target));
    for (String table : tableNames.values()) {
      OwnerGrants.revokeGrant(admin, TableName.valueOf(getName(), table));
    }
    List<String> warnings =
        new ArrayList<>(
            NamespaceSettingsConverter.applyQuotasAndGrants(
                admin,
                settings,
                new NamespaceSettingsConverter.Target(getName(), tableNames, isCreator)));
    if (isCreator) {
      Map<String, String> properties = new HashMap<>(readDescriptor().getConfiguration());
      properties.remove(CREATOR_KEY);
      NamespaceSettingsConverter.setProperties(
          admin,
          getName(),
          new NamespaceAdapter(admin.getConnection()).adaptForServing(properties));
      warnings.addAll(NamespaceAdapter.listWarnings(readDescriptor()));
    } else if (spec.createsNamespace()) {
      warnings.add(
          "namespace %s was created while the job ran, and keeps its own properties, quotas and grants"
              .formatted(getName()));
    }
    return warnings;
  }

  private NamespaceDescriptor readDescriptor() throws IOException {
    return admin.getNamespaceDescriptor(getName());
  }
}
