package dev.tallow.hbase.wal;

import dev.tallow.common.model.TenantId;
import dev.tallow.plugin.source.ClusterFlags;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;

/** The markers by which the source plugin refuses a promoted tenant's writes. */
public final class SourceFences {
  private final ClusterFlags flags;

  public SourceFences(Configuration configuration) throws IOException {
    this.flags = new ClusterFlags(configuration);
  }

  /** Lists the branches whose namespaces are fenced. */
  public List<TenantId> listFences() throws IOException {
    return flags.listFences().stream().map(TenantId::parse).toList();
  }

  public void setFence(TenantId branch, boolean present) throws IOException {
    flags.setFence(branch.toString(), present);
  }

  public boolean isReplaceable(String namespace) throws IOException {
    return flags.isReplaceable(namespace);
  }

  /** Allows or forbids a failback to drop the namespace's tables. */
  public void setReplaceable(String namespace, boolean replaceable) throws IOException {
    flags.setReplaceable(namespace, replaceable);
  }
}
