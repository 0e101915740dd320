package dev.tallow.remote.full;

import com.google.common.primitives.Longs;
import dev.tallow.common.full.FailbackRemote.Table;
import dev.tallow.common.model.NamespaceSettings;
import java.util.List;
import java.util.Map;

/** A standby does not follow merges, so a promoted copy can exceed its namespace's region quota. */
final class RegionQuota {
  private static final String MAX_REGIONS_KEY = "hbase.namespace.quota.maxregions";

  private RegionQuota() {}

  /** A frozen copy's quota is suspended, which gives its key a prefix. */
  static boolean isExceeded(NamespaceSettings settings, List<Table> tables) {
    long regionCount = tables.stream().mapToLong(table -> table.splitKeys().size() + 1L).sum();
    return settings.properties().entrySet().stream()
        .filter(property -> property.getKey().endsWith(MAX_REGIONS_KEY))
        .map(property -> Longs.tryParse(property.getValue()))
        .anyMatch(maxRegionCount -> maxRegionCount != null && regionCount > maxRegionCount);
  }

  /** Gives each table its entry in {@code originSplitKeys}, if that has fewer keys. */
  static List<Table> reduceRegions(List<Table> tables, Map<String, List<byte[]>> originSplitKeys) {
    return tables.stream()
        .map(
            table -> {
              List<byte[]> keys = originSplitKeys.get(table.schema().name());
              return keys != null && keys.size() < table.splitKeys().size()
                  ? new Table(table.schema(), table.enabled(), keys, table.ranges())
                  : table;
            })
        .toList();
  }
}
