package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Records the DataNodes of one stream's current WAL file, in the background. {@link
 * WalTailVerifier} needs them if another process recovers the file's lease before it sees the file.
 */
final class WalPipelineRecorder implements WALActionsListener {
  private final Configuration configuration;
  private final WalTails tails;
  private final BooleanSupplier isDisabled;

  /** Used only on {@link WalLeaseRecovery#EXECUTOR}. */
  private @Nullable String previousMarker;

  WalPipelineRecorder(Configuration configuration, WalTails tails, BooleanSupplier isDisabled) {
    this.configuration = configuration;
    this.tails = tails;
    this.isDisabled = isDisabled;
  }

  @Override
  public void postLogRoll(@Nullable Path oldPath, Path newPath) {
    Hook.runGuarded(() -> schedulePipelineRecord(newPath), cause -> {});
  }

  void schedulePipelineRecord(Path path) {
    WalLeaseRecovery.EXECUTOR.execute(() -> tryRecordPipeline(path));
  }

  private void tryRecordPipeline(Path path) {
    try {
      if (!isDisabled.getAsBoolean()
          && path.getFileSystem(configuration) instanceof DistributedFileSystem hdfs) {
        LocatedBlocks blocks = hdfs.getClient().getLocatedBlocks(path.toUri().getPath(), 0);
        LocatedBlock block = blocks.getLastLocatedBlock();
        if (blocks.isUnderConstruction() && block != null) {
          previousMarker =
              tails.replaceWriterPipeline(WalFileName.parse(path.getName()), block, previousMarker);
        }
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(WalPipelineRecorder.class)
          .warn("Tallow cannot record the DataNodes of {}: {}", path, e.toString());
    }
  }
}
