package dev.tallow.hbase;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.plugin.QuotasAndGrants;
import dev.tallow.plugin.standby.AppliedPurge;
import dev.tallow.plugin.standby.Fence;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProtos.SetQuotaRequest;
import org.apache.hadoop.hbase.shaded.protobuf.generated.QuotaProtos;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.slf4j.LoggerFactory;

/**
 * Stores the quotas and grants that are not in effect on a copy in its namespace's properties, so
 * that its promotion and its failback need no backup of the source.
 */
public final class DeferredSettings {
  private static final String QUOTAS_KEY = "tallow.deferred.quotas";
  private static final String GRANTS_KEY = "tallow.deferred.grants";

  /** Never in the log; see {@link #includeSpaceLimits}. */
  private static final String SPACE_LIMITS_KEY = Fence.SPACE_LIMITS_PROPERTY;

  /** The size of a placeholder, which stands for a deferred limit so that it can be removed. */
  private static final long PLACEHOLDER_LIMIT_BYTES = Long.MAX_VALUE;

  private DeferredSettings() {}

  /** Returns a standby's settings. It has no quotas, and grants only with authorization. */
  public static NamespaceSettings deferSettings(Admin admin, NamespaceSettings settings)
      throws IOException {
    Map<String, String> properties = new TreeMap<>(settings.properties());
    putValue(properties, QUOTAS_KEY, settings.quotas());
    putValue(
        properties,
        GRANTS_KEY,
        QuotasAndGrants.hasAuthorization(admin) ? Cell.EMPTY : settings.permissions());
    return new NamespaceSettings(properties, Cell.EMPTY, settings.permissions());
  }

  /**
   * Applies the deferred quotas of {@code namespace}, if the cluster has quotas, and returns the
   * properties that the namespace should have afterwards. While the copy has tombstones that the
   * previous primary had purged, or a table that a limit has disabled, its space limits wait for
   * {@link #applySpaceLimits}.
   */
  public static Map<String, String> applyQuotas(Admin admin, String namespace) throws IOException {
    Map<String, String> properties =
        new TreeMap<>(admin.getNamespaceDescriptor(namespace).getConfiguration());
    Map<String, String> remaining = new TreeMap<>(properties);
    byte[] quotas = removeValue(remaining, QUOTAS_KEY, Cell.EMPTY);
    byte[] spaceLimits = filterQuotas(quotas, SetQuotaRequest::hasSpaceLimit);
    if (spaceLimits.length > 0
        && QuotasAndGrants.hasQuotas(admin)
        && !(AppliedPurge.listTables(admin.getConnection(), namespace).isEmpty()
            && listTablesDisabledByLimit(admin, namespace, spaceLimits).isEmpty())) {
      putValue(remaining, SPACE_LIMITS_KEY, spaceLimits);
      quotas = mapQuotas(quotas, DeferredSettings::toPlaceholder);
    }
    List<String> warnings = setQuotas(admin, namespace, quotas);
    warnings.forEach(
        warning ->
            LoggerFactory.getLogger(DeferredSettings.class)
                .warn("standby of {}: {}", namespace, warning));
    return warnings.isEmpty() ? remaining : properties;
  }

  public static boolean hasSpaceLimits(NamespaceDescriptor namespace) {
    return namespace.getConfigurationValue(SPACE_LIMITS_KEY) != null;
  }

  /**
   * Enables the tables that a deferred limit had disabled at the previous primary. HBase enables
   * such a table again only if its own master has disabled it, which it does once the limit
   * applies.
   */
  public static void enableLimitedTables(Admin admin, NamespaceDescriptor namespace)
      throws IOException {
    byte[] limits =
        removeValue(new TreeMap<>(namespace.getConfiguration()), SPACE_LIMITS_KEY, Cell.EMPTY);
    for (TableName table : listTablesDisabledByLimit(admin, namespace.getName(), limits)) {
      admin.enableTable(table);
    }
  }

  /** The log does not say who disabled a table, so one counts if it exceeds such a limit. */
  private static List<TableName> listTablesDisabledByLimit(
      Admin admin, String namespace, byte[] limits) throws IOException {
    List<TableName> tables = new ArrayList<>();
    for (SetQuotaRequest request : parseQuotas(limits)) {
      QuotaProtos.SpaceQuota limit = request.getSpaceLimit().getQuota();
      if (request.hasTableName()
          && limit.getViolationPolicy() == QuotaProtos.SpaceViolationPolicy.DISABLE) {
        TableName table =
            TableName.valueOf(namespace, request.getTableName().getQualifier().toStringUtf8());
        if (admin.tableExists(table)
            && admin.isTableDisabled(table)
            && measureTable(admin, table) > limit.getSoftLimit()) {
          tables.add(table);
        }
      }
    }
    return tables;
  }

  private static long measureTable(Admin admin, TableName table) throws IOException {
    Path directory =
        CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(admin.getConfiguration()), table);
    return directory
        .getFileSystem(admin.getConfiguration())
        .getContentSummary(directory)
        .getLength();
  }

  /**
   * Applies the space limits that {@link #applyQuotas} has left, unless an operator changed them.
   */
  public static void applySpaceLimits(Admin admin, String namespace) throws IOException {
    Map<String, String> deferring =
        new TreeMap<>(admin.getNamespaceDescriptor(namespace).getConfiguration());
    byte[] placeholders =
        filterQuotas(QuotasAndGrants.readQuotas(admin, namespace), DeferredSettings::isPlaceholder);
    setQuotas(admin, namespace, replacePlaceholders(deferring, placeholders));
    Map<String, String> properties =
        new TreeMap<>(admin.getNamespaceDescriptor(namespace).getConfiguration());
    properties.remove(SPACE_LIMITS_KEY);
    NamespaceSettingsConverter.setProperties(admin, namespace, properties);
  }

  /** Returns a primary's settings as if its space limits were in effect, for its backups. */
  public static NamespaceSettings includeSpaceLimits(NamespaceSettings primary) throws IOException {
    Map<String, String> remaining = new TreeMap<>(primary.properties());
    byte[] quotas = replacePlaceholders(remaining, primary.quotas());
    return new NamespaceSettings(remaining, quotas, primary.permissions());
  }

  /**
   * Moves the deferred limits out of {@code properties}, into their placeholders in {@code quotas}.
   */
  private static byte[] replacePlaceholders(Map<String, String> properties, byte[] quotas)
      throws IOException {
    List<SetQuotaRequest> limits =
        parseQuotas(removeValue(properties, SPACE_LIMITS_KEY, Cell.EMPTY));
    return limits.isEmpty()
        ? quotas
        : mapQuotas(
            quotas,
            quota ->
                limits.stream()
                    .filter(
                        limit ->
                            isPlaceholder(quota)
                                && limit.getTableName().equals(quota.getTableName()))
                    .findAny()
                    .orElse(quota));
  }

  private static boolean isPlaceholder(SetQuotaRequest quota) {
    return quota.getSpaceLimit().getQuota().getSoftLimit() == PLACEHOLDER_LIMIT_BYTES;
  }

  private static SetQuotaRequest toPlaceholder(SetQuotaRequest quota) {
    if (!quota.hasSpaceLimit()) {
      return quota;
    }
    SetQuotaRequest.Builder placeholder = quota.toBuilder();
    placeholder.getSpaceLimitBuilder().getQuotaBuilder().setSoftLimit(PLACEHOLDER_LIMIT_BYTES);
    return placeholder.build();
  }

  private static List<String> setQuotas(Admin admin, String namespace, byte[] quotas)
      throws IOException {
    return NamespaceSettingsConverter.applyQuotasAndGrants(
        admin,
        new NamespaceSettings(Map.of(), quotas, Cell.EMPTY),
        NamespaceSettingsConverter.createTarget(admin, namespace));
  }

  private static byte[] filterQuotas(byte[] quotas, Predicate<SetQuotaRequest> selection)
      throws IOException {
    return encodeQuotas(parseQuotas(quotas).stream().filter(selection).toList());
  }

  private static byte[] mapQuotas(byte[] quotas, UnaryOperator<SetQuotaRequest> mapper)
      throws IOException {
    return encodeQuotas(parseQuotas(quotas).stream().map(mapper).toList());
  }

  private static byte[] encodeQuotas(List<SetQuotaRequest> quotas) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (SetQuotaRequest quota : quotas) {
      quota.writeDelimitedTo(output);
    }
    return output.toByteArray();
  }

  private static List<SetQuotaRequest> parseQuotas(byte[] quotas) throws IOException {
    List<SetQuotaRequest> requests = new ArrayList<>();
    for (var input = new ByteArrayInputStream(quotas); input.available() > 0; ) {
      requests.add(SetQuotaRequest.parseDelimitedFrom(input));
    }
    return requests;
  }

  /** Returns the tenant's own settings, given those that the log has of a copy. */
  public static NamespaceSettings restoreSettings(NamespaceSettings copy) {
    Map<String, String> remaining = new TreeMap<>(copy.properties());
    byte[] quotas = removeValue(remaining, QUOTAS_KEY, copy.quotas());
    byte[] grants = removeValue(remaining, GRANTS_KEY, copy.permissions());
    return new NamespaceSettings(remaining, quotas, grants);
  }

  private static void putValue(Map<String, String> properties, String key, byte[] value) {
    if (value.length == 0) {
      properties.remove(key);
    } else {
      properties.put(key, Base64.getEncoder().encodeToString(value));
    }
  }

  private static byte[] removeValue(Map<String, String> properties, String key, byte[] fallback) {
    String value = properties.remove(key);
    return value == null ? fallback : Base64.getDecoder().decode(value);
  }
}
