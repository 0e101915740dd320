package dev.tallow.remote.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.full.FailbackRemote.Table;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionQuotaTest {
  @Test
  void originsMergesBringACopyWithinItsQuota() {
    NamespaceSettings settings =
        new NamespaceSettings(
            Map.of("tallow.suspended.hbase.namespace.quota.maxregions", "4"),
            Cell.EMPTY,
            Cell.EMPTY);
    List<Table> tables =
        List.of(createTable("merged", 3), createTable("split", 0), createTable("created", 1));

    List<Table> reduced =
        RegionQuota.reduceRegions(tables, Map.of("merged", createKeys(0), "split", createKeys(1)));

    assertThat(reduced).extracting(table -> table.splitKeys().size()).containsExactly(0, 0, 1);
    assertThat(RegionQuota.isExceeded(settings, tables)).isTrue();
    assertThat(RegionQuota.isExceeded(settings, reduced)).isFalse();
    assertThat(RegionQuota.isExceeded(NamespaceSettings.DEFAULT, tables)).isFalse();
  }

  private static Table createTable(String name, int splitKeyCount) {
    return new Table(
        new TableSchema(name, Cell.EMPTY, List.of()), true, createKeys(splitKeyCount), List.of());
  }

  private static List<byte[]> createKeys(int count) {
    return IntStream.range(0, count).mapToObj(index -> new byte[] {(byte) index}).toList();
  }
}
