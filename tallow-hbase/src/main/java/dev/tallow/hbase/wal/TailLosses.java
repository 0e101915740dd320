package dev.tallow.hbase.wal;

import com.google.common.base.Stopwatch;
import dev.tallow.common.model.Gap;
import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalTailVerifier;
import dev.tallow.source.capture.WalSource.Loss;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.jspecify.annotations.Nullable;

/** Reports the acknowledged entries that a power loss may have taken from a dead server's WAL. */
final class TailLosses {
  /** How long a DataNode that may have kept running can be silent, if the others have restarted. */
  private static final Duration SILENT_DATA_NODE_TIMEOUT = Duration.ofSeconds(30);

  private @Nullable Stopwatch silenceTimer;

  /** {@code file} is the last of its stream, is closed, and has no trailer. */
  Optional<Loss> findLoss(SourceCluster cluster, WalFileName file) throws IOException {
    if (verifyTail(cluster, file)) {
      return Optional.empty();
    }
    Set<String> tenants = new TreeSet<>(cluster.listTenantsOn(file.server()));
    cluster
        .flags()
        .getWalLinks(file.server())
        .getTails()
        .findUnsyncedTenants()
        .ifPresent(tenants::retainAll);
    Gap gap =
        new Gap(
            Gap.Cause.CAPTURE_LOSS,
            WalFileName.describeFile(file.toString())
                + " may lack its last acknowledged writes: its server died and all its DataNodes have restarted, as after a power loss without hbase.wal.hsync");
    return tenants.isEmpty()
        ? Optional.empty()
        : Optional.of(new Loss(file + "/tail", tenants, gap, null, /* followsEntries= */ true));
  }

  private boolean verifyTail(SourceCluster cluster, WalFileName file) throws IOException {
    WalTailVerifier verifier = new WalTailVerifier(cluster.configuration(), cluster.flags());
    try {
      return cluster
          .wals()
          .applyToFile(
              file,
              (system, path) ->
                  !(system instanceof DistributedFileSystem hdfs)
                      || verifier.verifyTail(hdfs, path, file));
    } catch (WalTailVerifier.SilentDataNodeException e) {
      if (silenceTimer == null) {
        silenceTimer = Stopwatch.createStarted();
      }
      if (silenceTimer.elapsed().compareTo(SILENT_DATA_NODE_TIMEOUT) < 0) {
        throw e;
      }
      return false;
    }
  }
}
