package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The table store at the remote site. Implementations are thread-safe. */
public interface StandbyCluster {
  /** Reads the fence of a namespace; empty if the namespace is missing or has none. */
  Optional<Holder> inspect(String namespace) throws IOException;

  /**
   * Checks that every file of {@code table} exists, and reads the next part of each region. Returns
   * empty also for a table that is missing or disabled, and throws if a region does not reply.
   */
  Optional<UnreadableFile> scrubTable(String namespace, String table) throws IOException;

  /**
   * As {@link #scrubTable}, and also reads every block if the table is enabled and has at most
   * {@code maxBytes}. Of a larger one, it finds the corrupt blocks that HDFS or a scrub has seen.
   */
  default TableRead readTable(String namespace, String table, long maxBytes) throws IOException {
    return new TableRead(scrubTable(namespace, table).orElse(null), 0);
  }

  /**
   * The result of {@link #readTable}.
   *
   * @param byteCount the table's size if all its blocks were to be read, and zero otherwise
   */
  record TableRead(@Nullable UnreadableFile unreadableFile, long byteCount) {
    public Optional<UnreadableFile> findUnreadableFile() {
      return Optional.ofNullable(unreadableFile);
    }
  }

  /**
   * Makes the cluster enforce the fence that {@link #inspect} reads, after a write that timed out.
   */
  void publishFence(String namespace) throws IOException;

  /**
   * Creates the tenant's namespace if it is missing, and makes the returned handle its only writer.
   * When this returns, no write of an earlier handle is in flight, and none will be accepted.
   *
   * @param epoch greater than the epoch of the tenant's current fence
   * @throws RefusedException if the namespace exists and is not a standby
   */
  StandbyReplica claim(TenantId tenant, long epoch) throws IOException, InterruptedException;

  /**
   * Returns another handle of the fence that any server has claimed for {@code epoch}, or throws if
   * it is superseded. It can write only with the {@link StandbyReplica#getSecret} of that claim.
   */
  StandbyReplica join(TenantId tenant, long epoch, String secret) throws IOException;

  /**
   * Returns the results, in order, of one operation for each of several tables. The operations may
   * run at once; all have ended when this returns or throws.
   */
  default <I, T> List<T> mapTables(List<I> tables, IoFutures.Mapper<I, T> operation)
      throws IOException {
    List<T> results = new ArrayList<>();
    for (I table : tables) {
      results.add(operation.apply(table));
    }
    return results;
  }

  /** Returns the records of a job. Ids sort in the order in which a tenant's jobs begin. */
  JobRecords openJob(TenantId tenant, String jobId);

  /** Makes a frozen copy writable under {@code epoch}, which must exceed its fence's. */
  void unfreezeCopy(TenantId tenant, long epoch) throws IOException;

  /** Drops the tenant's namespace, unless it is promoted or belongs to another incarnation. */
  default void eraseStandby(TenantId tenant) throws IOException, InterruptedException {
    int remainingAttemptCount = 5;
    Holder holder = inspect(tenant.name()).orElse(null);
    while (holder != null && holder.incarnation() == tenant.incarnation() && !holder.promoted()) {
      long epoch = holder.epoch() + 1;
      try (StandbyReplica replica = claim(tenant, epoch)) {
        replica.dropNamespace();
        return;
      } catch (IOException e) {
        // The applier of a dropped tenant claims the namespace too, which fences this handle.
        holder = inspect(tenant.name()).orElse(null);
        if (holder != null && (holder.epoch() <= epoch || --remainingAttemptCount == 0)) {
          throw e;
        }
      }
    }
  }

  /**
   * A file whose read failed.
   *
   * @param isDamaged false if a later read may succeed
   */
  record UnreadableFile(boolean isDamaged, String message) {}

  /** Returns a lower bound of the RegionServers' clocks, or zero unless all of them answer. */
  default long readClockTime(String namespace) throws IOException {
    return 0;
  }

  /** Returns the agents, if the cluster is across the link and they must run its loads. */
  default Optional<AgentLoads> findAgentLoads() throws IOException {
    return Optional.empty();
  }

  /**
   * Who holds a namespace, which tables it has, its greatest mark or zero, and its last target.
   *
   * @param frozenBranch the incarnation of the branch whose failback froze the copy, or zero
   * @param role that of the site's record, if it has one and no applier holds the namespace
   */
  record Holder(
      long incarnation,
      long epoch,
      boolean promoted,
      Set<String> tables,
      long mark,
      Target target,
      long frozenBranch,
      @Nullable SiteRole role) {
    public Holder(
        long incarnation,
        long epoch,
        boolean promoted,
        Set<String> tables,
        long mark,
        Target target,
        long frozenBranch) {
      this(incarnation, epoch, promoted, tables, mark, target, frozenBranch, null);
    }
  }

  /**
   * The standby's own record of how far it was written, which a repository cannot take back.
   *
   * @param time the copy may hold changes up to this time
   * @param baselining whether a baseline has begun to replace the copy and has not completed
   * @param shortStepWatermark set if the catalog does not get this target: its watermark when the
   *     step began
   */
  record Target(long time, boolean baselining, @Nullable Long shortStepWatermark) {
    public static final Target NONE = ofCommitted(0);

    public static Target ofCommitted(long time) {
      return new Target(time, false, null);
    }

    public static Target ofBaseline(long time) {
      return new Target(time, true, null);
    }

    public static Target ofShortStep(long watermark, long time) {
      return new Target(time, false, watermark);
    }
  }
}
