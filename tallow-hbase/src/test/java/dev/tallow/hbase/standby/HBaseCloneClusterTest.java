package dev.tallow.hbase.standby;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ServiceException;
import dev.tallow.common.model.RefusedException;
import java.util.List;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.exceptions.UnknownProtocolException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.junit.jupiter.api.Test;

class HBaseCloneClusterTest {
  private static final ServerName UPGRADED = ServerName.valueOf("upgraded", 1, 1);
  private static final ServerName OUTDATED = ServerName.valueOf("outdated", 1, 1);

  @Test
  void oneRegionServerWithAnOlderPluginPreventsClones() throws Exception {
    HBaseCloneCluster.requirePlugin(createAdmin(List.of(UPGRADED)));

    assertThatThrownBy(
            () -> HBaseCloneCluster.requirePlugin(createAdmin(List.of(UPGRADED, OUTDATED))))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(OUTDATED + " has an older plugin");
  }

  private static Admin createAdmin(List<ServerName> servers) {
    return Reflection.newProxy(
        Admin.class,
        (proxy, method, arguments) ->
            method.getName().equals("getRegionServers") ? servers : createChannel(arguments[0]));
  }

  /** An upgraded server returns the request. */
  private static CoprocessorRpcChannel createChannel(Object server) {
    return Reflection.newProxy(
        CoprocessorRpcChannel.class,
        (proxy, method, arguments) -> {
          if (server.equals(OUTDATED)) {
            throw new ServiceException(new UnknownProtocolException("no such service"));
          }
          return arguments[2];
        });
  }
}
