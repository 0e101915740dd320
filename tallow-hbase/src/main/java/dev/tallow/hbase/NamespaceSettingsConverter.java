package dev.tallow.hbase;

import static dev.tallow.plugin.QuotasAndGrants.hasAuthorization;
import static dev.tallow.plugin.QuotasAndGrants.hasQuotas;
import static dev.tallow.plugin.QuotasAndGrants.readQuotas;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.plugin.NamespaceGrants;
import dev.tallow.plugin.QuotasAndGrants;
import dev.tallow.plugin.standby.Fence;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceExistException;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.quotas.QuotaSettings;
import org.apache.hadoop.hbase.quotas.QuotaSettingsFactory;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.security.access.ShadedAccessControlUtil;
import org.apache.hadoop.hbase.security.access.TablePermission;
import org.apache.hadoop.hbase.security.access.UserPermission;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.shaded.protobuf.generated.AccessControlProtos;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProtos.SetQuotaRequest;
import org.jspecify.annotations.Nullable;

/**
 * Reads and applies a namespace's properties, quotas and grants, its tables' included. Quotas and
 * grants are serialized as length-delimited HBase protobuf messages.
 */
public final class NamespaceSettingsConverter {
  private NamespaceSettingsConverter() {}

  /**
   * Where settings are applied.
   *
   * @param tableNames the target qualifier of each source table; settings of other tables are
   *     skipped
   * @param wholeNamespace whether the namespace's own quotas and grants are applied too
   */
  public record Target(String namespace, Map<String, String> tableNames, boolean wholeNamespace) {
    private @Nullable TableName findTable(TableName source) {
      String qualifier = tableNames.get(source.getQualifierAsString());
      return qualifier == null ? null : TableName.valueOf(namespace, qualifier);
    }
  }

  /** As {@link #read}, but a namespace that does not exist has the default settings. */
  public static NamespaceSettings readOrDefault(Connection connection, String namespace)
      throws IOException {
    try {
      return read(connection, namespace);
    } catch (NamespaceNotFoundException e) {
      return NamespaceSettings.DEFAULT;
    }
  }

  /** Reads the settings; quotas and grants are empty if the cluster has that feature disabled. */
  public static NamespaceSettings read(Connection connection, String namespace) throws IOException {
    try (Admin admin = connection.getAdmin()) {
      Map<String, String> properties =
          new TreeMap<>(admin.getNamespaceDescriptor(namespace).getConfiguration());
      removeFenceProperties(properties);
      QuotasAndGrants current =
          QuotasAndGrants.readSettings(
              admin, namespace, () -> NamespaceTables.listNames(admin, namespace));
      return DeferredSettings.includeSpaceLimits(
          new NamespaceSettings(properties, current.quotas(), current.grants()));
    }
  }

  /** Removes the properties that describe one site's copy, and so are not the tenant's. */
  public static void removeFenceProperties(Map<String, String> properties) {
    properties.remove(Fence.PROPERTY);
    properties.remove(Fence.FROZEN_BRANCH_PROPERTY);
    properties.remove(Fence.STALE_TIMESTAMP_PROPERTY);
    properties.remove(Fence.PURGED_SEQUENCE_ID_PROPERTY);
  }

  /**
   * Creates or modifies {@code namespace}, and sets its quotas and grants and those of its existing
   * tables. Other grants are revoked. Returns a warning for each kind of setting that the cluster
   * cannot hold.
   */
  public static List<String> apply(
      Connection connection, String namespace, NamespaceSettings settings) throws IOException {
    try (Admin admin = connection.getAdmin()) {
      setProperties(admin, namespace, settings.properties());
      if (hasAuthorization(admin)) {
        revokeOtherGrants(admin, namespace, parseGrants(settings.permissions()));
      }
      return applyQuotasAndGrants(admin, settings, createTarget(admin, namespace));
    }
  }

  /** Returns the target that consists of {@code namespace} and its existing tables. */
  static Target createTarget(Admin admin, String namespace) throws IOException {
    Map<String, String> tableNames = new HashMap<>();
    for (TableName table : NamespaceTables.listNames(admin, namespace)) {
      tableNames.put(table.getQualifierAsString(), table.getQualifierAsString());
    }
    return new Target(namespace, tableNames, true);
  }

  /** Creates or modifies {@code namespace}, so that it has exactly {@code properties}. */
  public static void setProperties(Admin admin, String namespace, Map<String, String> properties)
      throws IOException {
    if (!createNamespace(admin, namespace, properties)
        && !admin.getNamespaceDescriptor(namespace).getConfiguration().equals(properties)) {
      admin.modifyNamespace(toDescriptor(namespace, properties));
    }
  }

  /** Removes the throttles and space limits of {@code namespace} and of its tables. */
  public static void removeQuotas(Admin admin, String namespace) throws IOException {
    InputStream input =
        new ByteArrayInputStream(hasQuotas(admin) ? readQuotas(admin, namespace) : Cell.EMPTY);
    while (input.available() > 0) {
      SetQuotaRequest.Builder quota = SetQuotaRequest.parseDelimitedFrom(input).toBuilder();
      if (quota.hasSpaceLimit()) {
        admin.setQuota(
            quota.hasTableName()
                ? QuotaSettingsFactory.removeTableSpaceLimit(
                    ProtobufUtil.toTableName(quota.getTableName()))
                : QuotaSettingsFactory.removeNamespaceSpaceLimit(namespace));
      } else if (quota.hasThrottle()) {
        admin.setQuota(
            QuotaSettings.buildFromProto(
                quota.setThrottle(quota.getThrottle().getDefaultInstanceForType()).build()));
      }
    }
  }

  /** Creates the namespace and returns true, unless it exists. */
  public static boolean createNamespace(
      Admin admin, String namespace, Map<String, String> properties) throws IOException {
    if (hasNamespace(admin, namespace)) {
      return false;
    }
    try {
      NameLimits.checkNamespace(namespace);
    } catch (IllegalArgumentException e) {
      throw new RefusedException("cannot create namespace " + namespace + ": " + e.getMessage());
    }
    try {
      admin.createNamespace(toDescriptor(namespace, properties));
      return true;
    } catch (NamespaceExistException e) {
      return false;
    }
  }

  public static boolean hasNamespace(Admin admin, String namespace) throws IOException {
    return Arrays.asList(admin.listNamespaces()).contains(namespace);
  }

  /** Returns a warning for each kind of setting that the cluster cannot hold. */
  public static List<String> applyQuotasAndGrants(
      Admin admin, NamespaceSettings settings, Target target) throws IOException {
    List<String> warnings = new ArrayList<>();
    if (settings.quotas().length > 0) {
      if (hasQuotas(admin)) {
        applyQuotas(admin, new ByteArrayInputStream(settings.quotas()), target);
      } else {
        warnings.add("quotas were not applied: the target cluster has hbase.quota.enabled=false");
      }
    }
    if (settings.permissions().length > 0) {
      if (hasAuthorization(admin)) {
        applyGrants(admin, parseGrants(settings.permissions()), target);
      } else {
        warnings.add("grants were not applied: the target cluster does not enforce authorization");
      }
    }
    return warnings;
  }

  private static NamespaceDescriptor toDescriptor(
      String namespace, Map<String, String> properties) {
    return NamespaceDescriptor.create(namespace).addConfiguration(properties).build();
  }

  private static void applyQuotas(Admin admin, InputStream input, Target target)
      throws IOException {
    while (input.available() > 0) {
      SetQuotaRequest.Builder quota = SetQuotaRequest.parseDelimitedFrom(input).toBuilder();
      if (quota.hasTableName()) {
        TableName table = target.findTable(ProtobufUtil.toTableName(quota.getTableName()));
        if (table != null) {
          quota.setTableName(ProtobufUtil.toProtoTableName(table));
          admin.setQuota(QuotaSettings.buildFromProto(quota.build()));
        }
      } else if (target.wholeNamespace()) {
        admin.setQuota(
            QuotaSettings.buildFromProto(quota.setNamespace(target.namespace()).build()));
      }
    }
  }

  public static List<UserPermission> parseGrants(byte[] serialized) throws IOException {
    List<UserPermission> grants = new ArrayList<>();
    InputStream input = new ByteArrayInputStream(serialized);
    while (input.available() > 0) {
      grants.add(
          ShadedAccessControlUtil.toUserPermission(
              AccessControlProtos.UserPermission.parseDelimitedFrom(input)));
    }
    return grants;
  }

  /** The caller keeps the grants that HBase gave it for creating the tables. */
  private static void revokeOtherGrants(
      Admin admin, String namespace, List<UserPermission> expected) throws IOException {
    String caller = User.getCurrent().getShortName();
    for (UserPermission grant :
        NamespaceGrants.listGrants(admin, namespace, NamespaceTables.listNames(admin, namespace))) {
      if (!expected.contains(grant) && !grant.getUser().equals(caller)) {
        admin.revoke(grant);
      }
    }
  }

  private static void applyGrants(Admin admin, List<UserPermission> grants, Target target)
      throws IOException {
    for (UserPermission grant : grants) {
      Permission.Builder renamed = null;
      if (grant.getPermission() instanceof TablePermission permission) {
        TableName table = target.findTable(permission.getTableName());
        if (table != null) {
          renamed =
              Permission.newBuilder(table)
                  .withFamily(permission.getFamily())
                  .withQualifier(permission.getQualifier());
        }
      } else if (target.wholeNamespace()) {
        renamed = Permission.newBuilder(target.namespace());
      }
      if (renamed != null) {
        renamed.withActions(grant.getPermission().getActions());
        admin.grant(new UserPermission(grant.getUser(), renamed.build()), false);
      }
    }
  }
}
