package dev.tallow.hbase.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.standby.StandbyCluster.Target;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** Puts replace a declined cell block, so other tests cannot tell which of the two was written. */
public final class CellBlockCase {
  private static final TableName TABLE = TableName.valueOf("blocks:t");
  private static final TableDescriptor DESCRIPTOR =
      TableDescriptorBuilder.newBuilder(TABLE)
          .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
          .build();
  private static final List<Cell> CELLS =
      Stream.of("a", "b", "m", "z").map(CellBlockCase::createPut).toList();

  private CellBlockCase() {}

  /** A region that has just opened has not read its fence. */
  public static void checkOnlyAReopenedRegionDeclines(HBaseSite remote) throws IOException {
    try (HBaseStandby standby = new HBaseStandby(remote);
        StandbyReplica replica = standby.claim(new TenantId("blocks", 1), 1)) {
      replica.createTable(SchemaConverter.fromHBase(DESCRIPTOR), List.of(Bytes.toBytes("m")));
      Session session = new Session(remote, replica.getSecret(), null);
      try {
        assertThat(session.getBlockClient().writeCells(TABLE, CELLS)).isEmpty();
        List<byte[]> rows = CELLS.stream().map(Cell::row).toList();
        try (var stored = replica.readVisibleCells("t", rows)) {
          for (Cell cell : CELLS) {
            assertThat(stored.next()).isEqualTo(cell);
          }
        }

        assertThat(session.getRowClient().requestRows(TABLE, rows))
            .isEqualTo(new RowReadClient.Result(CELLS, List.of()));

        TenantId tenant = new TenantId("blocks", 1);
        replica.recordTarget(Target.ofCommitted(1));
        Target target = Target.ofShortStep(1, 2);
        assertThat(
                standby
                    .getMarkClient()
                    .tryWriteBlock(List.of(StandbyMarks.createTargetPut(tenant, 1, target))))
            .isTrue();
        assertThat(standby.inspect("blocks").orElseThrow().target()).isEqualTo(target);

        replica.setTableEnabled("t", false);
        replica.setTableEnabled("t", true);
        assertThat(session.getBlockClient().writeCells(TABLE, CELLS)).isEqualTo(CELLS);
        new CellWriter(session, TABLE).writeCells(CELLS);
        assertThat(session.getBlockClient().writeCells(TABLE, CELLS)).isEmpty();
      } finally {
        session.release();
      }
    }
  }

  /** The source's RegionServers lack the service, as do those of release 0.4.0. */
  public static void checkServerWithoutTheServiceDeclines(HBaseSite source) throws IOException {
    TableName table = TableName.valueOf("no_blocks");
    Session session = new Session(source);
    try (Admin admin = source.getConnection().getAdmin()) {
      admin.createTable(TableDescriptorBuilder.copy(table, DESCRIPTOR));
      assertThat(session.getBlockClient().writeCells(table, CELLS)).isEqualTo(CELLS);
      List<byte[]> rows = CELLS.stream().map(Cell::row).toList();
      assertThat(session.getRowClient().requestRows(table, rows).declinedRows()).isEqualTo(rows);
    } finally {
      session.release();
    }
  }

  private static Cell createPut(String row) {
    byte[] key = Bytes.toBytes(row);
    return new Cell(key, Bytes.toBytes("f"), key, 1, CellType.PUT, key, Cell.EMPTY, 0, 0);
  }
}
