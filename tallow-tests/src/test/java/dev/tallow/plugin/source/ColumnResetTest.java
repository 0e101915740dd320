package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.ipc.CallerDisconnectedException;
import org.apache.hadoop.hbase.ipc.RpcCall;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ColumnResetTest {
  private static final byte[] KEY = {'k'};

  @ParameterizedTest
  @EnumSource(names = {"Delete", "DeleteFamilyVersion"})
  void columnIsReadAfterItsClientHasDisconnected(KeyValue.Type type, @TempDir Path directory)
      throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
      region.put(new Put(KEY).addColumn(KEY, KEY, 1, KEY));
      RpcCall call =
          Reflection.newProxy(
              RpcCall.class,
              (proxy, method, arguments) -> method.getReturnType() == long.class ? 1L : null);
      RpcServer.setCurrentCall(call);
      resources.register(RpcServer::unsetCurrentCall);
      List<ColumnReset> resets = new ArrayList<>();

      ColumnReset.readColumns(List.of(new KeyValue(KEY, KEY, KEY, 1, type)), region, resets::add);

      assertThat(resets).hasSize(1);
      assertThatThrownBy(() -> region.get(new Get(KEY)))
          .isInstanceOf(CallerDisconnectedException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"Put", "Delete"})
  void otherColumnsOfAWideRowAreNotRead(KeyValue.Type otherType, @TempDir Path directory)
      throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory,
              ColumnFamilyDescriptorBuilder.newBuilder(KEY).setBlocksize(1024),
              resources);
      int columnCount = 10_000;
      // The old cell keeps a read of older versions from skipping the file.
      Put others = new Put(KEY).addColumn(KEY, KEY, 1, KEY);
      for (int column = 0; column < columnCount; column++) {
        others.add(new KeyValue(KEY, KEY, Bytes.toBytes(column), 5, otherType));
      }
      region.put(others);
      region.flush(true);
      byte[] qualifier = Bytes.add(Bytes.toBytes(columnCount / 2), KEY);
      region.put(new Put(KEY).addColumn(KEY, qualifier, 2, KEY));
      List<ColumnReset> resets = new ArrayList<>();
      long blockCount = HFile.DATABLOCK_READ_COUNT.sum();

      ColumnReset.readColumns(
          List.of(new KeyValue(KEY, KEY, qualifier, 2, KeyValue.Type.Delete)), region, resets::add);

      assertThat(resets.get(0).survivors()).hasSize(1);
      assertThat(HFile.DATABLOCK_READ_COUNT.sum() - blockCount).isBetween(1L, 5L);
    }
  }
}
