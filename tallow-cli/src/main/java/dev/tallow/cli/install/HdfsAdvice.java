package dev.tallow.cli.install;

import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.TableDescriptor;

/** The HDFS settings that weaken one of Tallow's guarantees. */
final class HdfsAdvice {
  private static final String REPLACEMENT = "dfs.client.block.write.replace-datanode-on-failure.";
  private static final String HSYNC_KEY = "hbase.wal.hsync";
  private static final String UNSYNCED_WAL =
      "a power loss of the site can lose acknowledged writes, also from the last cuts, and costs a re-baseline";
  private static final String SILENT_HOST =
      "a DataNode that dies silently delays recovery points for 10 min instead of 30 s";
  private static final String SHORT_PIPELINE =
      "after DataNode failures, a confirmed object may have only one replica";

  /** {@code key} has {@code effect} while its value is {@code weakValue}. */
  private record Rule(
      String key, String defaultValue, String weakValue, String safeValue, String effect) {}

  private static final List<Rule> RULES =
      List.of(
          new Rule("dfs.namenode.avoid.read.stale.datanode", "false", "false", "true", SILENT_HOST),
          new Rule(
              "dfs.namenode.avoid.write.stale.datanode", "false", "false", "true", SILENT_HOST),
          new Rule("dfs.replication", "3", "1", "3", "the loss of one disk loses confirmed log"),
          new Rule(REPLACEMENT + "enable", "true", "false", "true", SHORT_PIPELINE),
          new Rule(REPLACEMENT + "policy", "DEFAULT", "NEVER", "DEFAULT", SHORT_PIPELINE),
          new Rule(REPLACEMENT + "best-effort", "false", "true", "false", SHORT_PIPELINE),
          new Rule(
              "dfs.datanode.synconclose",
              "false",
              "false",
              "true",
              "a power loss of the site can truncate the WALs and HFiles that HBase has just closed"),
          new Rule(
              "dfs.checksum.type",
              "CRC32C",
              "NULL",
              "CRC32C",
              "damage to a WAL can reach the backups undetected"),
          new Rule(
              "dfs.namenode.xattrs.enabled",
              "true",
              "false",
              "true",
              "one hung DataNode can delay the plugin's records, which costs a re-baseline"),
          new Rule(
              "dfs.permissions.enabled",
              "true",
              "false",
              "true",
              "every HDFS user can read and delete Tallow's files"));

  private HdfsAdvice() {}

  /** Applies only to the source, because every write to a standby requests an hsync. */
  static Optional<String> findHsyncWarning(
      Configuration configuration, List<TableDescriptor> tables) {
    boolean hsyncByDefault = configuration.getBoolean(HSYNC_KEY, false);
    List<TableDescriptor> unsynced =
        tables.stream()
            .filter(table -> table.getDurability() != Durability.FSYNC_WAL)
            .filter(table -> table.getDurability() != Durability.USE_DEFAULT || !hsyncByDefault)
            .toList();
    if (!hsyncByDefault && (tables.isEmpty() || !unsynced.isEmpty())) {
      return Optional.of(
          "%s is false on this host, so %s; set it to true, which slows writes"
              .formatted(HSYNC_KEY, UNSYNCED_WAL));
    }
    return unsynced.stream()
        .findFirst()
        .map(
            example ->
                "%d tables, such as %s, override %s with their DURABILITY, so %s; set it to USE_DEFAULT"
                    .formatted(unsynced.size(), example.getTableName(), HSYNC_KEY, UNSYNCED_WAL));
  }

  static List<String> listWarnings(Configuration configuration) {
    return RULES.stream()
        .filter(
            rule ->
                configuration
                    .getTrimmed(rule.key(), rule.defaultValue())
                    .equalsIgnoreCase(rule.weakValue()))
        .map(
            rule ->
                "%s is %s on this host, so %s; set it to %s"
                    .formatted(rule.key(), rule.weakValue(), rule.effect(), rule.safeValue()))
        .toList();
  }
}
