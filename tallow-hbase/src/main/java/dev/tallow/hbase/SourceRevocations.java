package dev.tallow.hbase;

import dev.tallow.operations.access.RevocationRecord;
import dev.tallow.plugin.source.ClusterFlags;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;

/** Keeps revocations under HBase's root directory, so that an older spool does not undo them. */
public final class SourceRevocations implements RevocationRecord {
  private final ClusterFlags flags;

  public SourceRevocations(Configuration configuration) throws IOException {
    this.flags = new ClusterFlags(configuration);
  }

  @Override
  public Set<String> listNames() throws IOException {
    return flags.listRevokedTokens();
  }

  @Override
  public void addName(String name) throws IOException {
    flags.markTokenRevoked(name);
  }
}
