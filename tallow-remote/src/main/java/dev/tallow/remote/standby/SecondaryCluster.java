package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.standby.StandbyCluster.UnreadableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The cluster of the site that is not one tenant's primary, by its cached record. Each term begins
 * with a new epoch, and a primary refuses appliers, so a call that reaches the wrong site changes
 * nothing.
 */
public record SecondaryCluster(
    TenantCatalog catalog, Function<Site, StandbyCluster> clusters, AgentLoads agentLoads)
    implements StandbyCluster {
  private StandbyCluster selectCluster() throws IOException {
    return clusters.apply(catalog.getCommittedState().controls().getStandbySite());
  }

  @Override
  public Optional<AgentLoads> findAgentLoads() throws IOException {
    return catalog.getCommittedState().controls().getStandbySite() == Site.SOURCE
        ? Optional.of(agentLoads)
        : Optional.empty();
  }

  @Override
  public Optional<Holder> inspect(String namespace) throws IOException {
    return selectCluster().inspect(namespace);
  }

  @Override
  public Optional<UnreadableFile> scrubTable(String namespace, String table) throws IOException {
    return selectCluster().scrubTable(namespace, table);
  }

  @Override
  public TableRead readTable(String namespace, String table, long maxBytes) throws IOException {
    return selectCluster().readTable(namespace, table, maxBytes);
  }

  @Override
  public long readClockTime(String namespace) throws IOException {
    return selectCluster().readClockTime(namespace);
  }

  @Override
  public void publishFence(String namespace) throws IOException {
    selectCluster().publishFence(namespace);
  }

  @Override
  public StandbyReplica claim(TenantId tenant, long epoch)
      throws IOException, InterruptedException {
    return selectCluster().claim(tenant, epoch);
  }

  @Override
  public StandbyReplica join(TenantId tenant, long epoch, String secret) throws IOException {
    return selectCluster().join(tenant, epoch, secret);
  }

  @Override
  public <I, T> List<T> mapTables(List<I> tables, IoFutures.Mapper<I, T> operation)
      throws IOException {
    return selectCluster().mapTables(tables, operation);
  }

  @Override
  public JobRecords openJob(TenantId tenant, String jobId) {
    try {
      return selectCluster().openJob(tenant, jobId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void unfreezeCopy(TenantId tenant, long epoch) throws IOException {
    selectCluster().unfreezeCopy(tenant, epoch);
  }
}
