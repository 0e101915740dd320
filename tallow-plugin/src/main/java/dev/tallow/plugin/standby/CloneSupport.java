package dev.tallow.plugin.standby;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import java.io.IOException;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;

/** The RPC that only a RegionServer with an {@link InheritedFileReader} answers. */
public final class CloneSupport {
  private static final BinaryRpc RPC = new BinaryRpc("TallowClones", "CheckSupport");

  private CloneSupport() {}

  static Service createService() {
    return RPC.createService(request -> new byte[0]);
  }

  /** Throws if {@code server} does not answer, as with the plugin of release 0.5.0 or earlier. */
  public static void checkServer(Admin admin, ServerName server) throws IOException {
    RPC.sendRequest(admin.coprocessorService(server), new byte[0]);
  }
}
