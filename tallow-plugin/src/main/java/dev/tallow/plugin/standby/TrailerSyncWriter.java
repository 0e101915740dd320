package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.io.asyncfs.AsyncFSOutput;
import org.apache.hadoop.hbase.regionserver.wal.AsyncProtobufLogWriter;
import org.apache.hadoop.hbase.shaded.protobuf.generated.WALProtos.WALTrailer;
import org.apache.hadoop.hbase.util.FutureUtils;
import org.apache.hadoop.hbase.wal.AsyncFSWALProvider;
import org.apache.hbase.thirdparty.io.netty.channel.Channel;
import org.apache.hbase.thirdparty.io.netty.channel.EventLoopGroup;

/**
 * Syncs the end of an asynchronous WAL to the DataNodes' disks before the file closes, which {@link
 * BlockSync} cannot. HDFS refuses a replica that is shorter than its closed file, so a power loss
 * that took only the trailer would make the synced edits unreadable too.
 */
public final class TrailerSyncWriter extends AsyncProtobufLogWriter {
  /** HBase's default for the same write without a sync. */
  private static final long TIMEOUT_SECONDS = 30;

  private static volatile boolean isEnabled;

  public TrailerSyncWriter(EventLoopGroup eventLoopGroup, Class<? extends Channel> channelClass) {
    super(eventLoopGroup, channelClass);
  }

  /** Must precede the first WAL. A writer that the operator has configured stays. */
  static void installWriter(Configuration serverConfiguration) {
    serverConfiguration.setIfUnset(
        AsyncFSWALProvider.WRITER_IMPL, TrailerSyncWriter.class.getName());
  }

  /** Also covers the files that are open. */
  static void enableSync() {
    isEnabled = true;
  }

  @Override
  protected long writeWALTrailerAndMagic(WALTrailer trailer, byte[] magic) throws IOException {
    if (!isEnabled) {
      return super.writeWALTrailerAndMagic(trailer, magic);
    }
    // A sync without new bytes does not reach the DataNodes.
    AsyncFSOutput output = getOutput();
    output.write(trailer.toByteArray());
    output.writeInt(trailer.getSerializedSize());
    output.write(magic);
    return FutureUtils.get(output.flush(/* sync= */ true), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
