package dev.tallow.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.Site;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;

/** Compares a copy at the remote site with a source table that no client writes to. */
public final class SourceComparison {
  private SourceComparison() {}

  /**
   * Requires every version of {@code table} in its copy in {@code namespace}; returns the row
   * count.
   */
  public static int requireEqualRows(ClusterFixture fixture, TableName table, String namespace)
      throws Exception {
    try (Table source = fixture.getConnection(Site.SOURCE).getTable(table);
        Table copy =
            fixture
                .getConnection(Site.REMOTE)
                .getTable(TableName.valueOf(namespace, table.getQualifierAsString()));
        ResultScanner expectedRows = source.getScanner(new Scan().readAllVersions());
        ResultScanner actualRows = copy.getScanner(new Scan().readAllVersions())) {
      int rowCount = 0;
      for (Result expected : expectedRows) {
        Result.compareResults(expected, actualRows.next(), false);
        rowCount++;
      }
      assertThat(actualRows.next()).as("an extra row in %s", copy.getName()).isNull();
      return rowCount;
    }
  }
}
