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
import org.apache.hadoop.hbase.ipc.CallerDisconnectedException;
import org.apache.hadoop.hbase.ipc.RpcCall;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnResetTest {
  private static final byte[] KEY = {'k'};

  @Test
  void columnIsReadAfterItsClientHasDisconnected(@TempDir Path directory) throws IOException {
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

      ColumnReset.readColumns(
          List.of(new KeyValue(KEY, KEY, KEY, 2, KeyValue.Type.Delete)), region, resets::add);

      assertThat(resets).hasSize(1);
      assertThatThrownBy(() -> region.get(new Get(KEY)))
          .isInstanceOf(CallerDisconnectedException.class);
    }
  }
}
