package dev.tallow.hbase.adapt;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;

/**
 * Finds the attributes that HBase cannot parse. The master accepts many of them, and a region then
 * fails to open or to flush.
 */
final class AttributeSyntax {
  private static final List<Consumer<TableDescriptor>> TABLE_PARSERS =
      List.of(
          TableDescriptor::getDurability,
          TableDescriptor::getPriority,
          TableDescriptor::getMaxFileSize,
          TableDescriptor::getMemStoreFlushSize,
          TableDescriptor::getNormalizerTargetRegionCount,
          TableDescriptor::getNormalizerTargetRegionSize);

  private static final List<Consumer<ColumnFamilyDescriptor>> FAMILY_PARSERS =
      List.of(
          ColumnFamilyDescriptor::getKeepDeletedCells,
          ColumnFamilyDescriptor::getDataBlockEncoding,
          ColumnFamilyDescriptor::getIndexBlockEncoding,
          ColumnFamilyDescriptor::getBloomFilterType,
          ColumnFamilyDescriptor::getInMemoryCompaction,
          ColumnFamilyDescriptor::getScope,
          ColumnFamilyDescriptor::getBlocksize,
          ColumnFamilyDescriptor::getDFSReplication,
          ColumnFamilyDescriptor::getMobThreshold,
          ColumnFamilyDescriptor::getMobCompactPartitionPolicy);

  /** These select or configure the file system, which only the site may do. */
  private static final Pattern FILE_SYSTEM_KEYS =
      Pattern.compile("fs\\..*|hbase\\.(rootdir|wal\\.dir)");

  private AttributeSyntax() {}

  static void suspendInvalidValues(TableAttributes table) {
    suspendInvalidValues(
        table.values(),
        values -> new TableAttributes(table.name(), values, List.of()).toDescriptor(),
        TABLE_PARSERS);
    for (TableAttributes.Family family : table.families()) {
      suspendInvalidValues(
          family.values(),
          values ->
              new TableAttributes.Family(family.name(), values, new Attributes(Map.of()))
                  .toDescriptor(),
          FAMILY_PARSERS);
    }
    for (Attributes map : table.listAllMaps()) {
      map.suspendKeys(FILE_SYSTEM_KEYS);
      map.toMap()
          .forEach(
              (key, value) -> {
                if (!ConfigurationSyntax.isValidValue(key, value)) {
                  map.suspendKey(key);
                }
              });
    }
  }

  private static <D> void suspendInvalidValues(
      Attributes attributes, Function<Attributes, D> factory, List<Consumer<D>> parsers) {
    for (Map.Entry<String, String> entry : attributes.toMap().entrySet()) {
      D descriptor = factory.apply(new Attributes(Map.ofEntries(entry)));
      try {
        parsers.forEach(parser -> parser.accept(descriptor));
      } catch (IllegalArgumentException e) {
        attributes.suspendKey(entry.getKey());
      }
    }
  }
}
