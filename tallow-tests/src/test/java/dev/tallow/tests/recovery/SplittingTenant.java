package dev.tallow.tests.recovery;

import static org.awaitility.Awaitility.await;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** A tenant with 120 MB of incompressible cells, whose table splits during its failback. */
record SplittingTenant(ClusterFixture fixture) {
  static final String NAME = "splitting";

  private static final TableName TABLE = TableName.valueOf(NAME, "t");
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final int ROW_COUNT = 12_000;
  private static final int VALUE_BYTES = 10_000;

  void createTable() throws IOException {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(NAME).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
    }
  }

  void fillPromotedCopy() throws IOException {
    Random random = new Random(1);
    byte[] value = new byte[VALUE_BYTES];
    try (BufferedMutator mutator = fixture.getConnection(Site.REMOTE).getBufferedMutator(TABLE)) {
      for (int row = 0; row < ROW_COUNT; row++) {
        random.nextBytes(value);
        mutator.mutate(new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, value));
      }
    }
  }

  /** Splits the table as soon as the failback has created it at the source. */
  void splitSourceTable(Duration timeout) throws IOException {
    byte[] splitKey = Bytes.toBytes(ROW_COUNT / 3);
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin()) {
      await()
          .atMost(timeout)
          .ignoreExceptions()
          .until(
              () -> {
                boolean isSplit =
                    admin.getRegions(TABLE).stream()
                        .anyMatch(region -> Arrays.equals(region.getStartKey(), splitKey));
                if (!isSplit) {
                  admin.split(TABLE, splitKey);
                }
                return isSplit;
              });
    }
  }

  HashCode computeDigest(Site site) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (Table table = fixture.getConnection(site).getTable(TABLE);
        ResultScanner scanner = table.getScanner(FAMILY)) {
      for (Result row : scanner) {
        hasher.putBytes(row.getRow()).putBytes(row.value());
      }
    }
    return hasher.hash();
  }
}
