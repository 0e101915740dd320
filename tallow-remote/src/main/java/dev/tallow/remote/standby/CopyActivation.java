package dev.tallow.remote.standby;

import com.google.common.base.Stopwatch;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.StandbyState;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gives a copy the attributes, quotas and grants with which it serves clients. */
public final class CopyActivation {
  private CopyActivation() {}

  /**
   * Prepares the copy in {@code cluster} for the term of {@code record}, unless that has changed.
   * It stays read-only until its site has that record. Returns the epoch.
   */
  public static long prepareCopy(
      StandbyContext context, StandbyCluster cluster, PrimaryRecord record)
      throws IOException, InterruptedException {
    TenantId tenant = context.catalog().getTenant();
    Stopwatch stopwatch = Stopwatch.createStarted();
    NamespaceSettings settings = findSettings(context, selectSettingsCut(context, record));
    Duration settingsTime = stopwatch.elapsed();
    long fencedEpoch = cluster.inspect(tenant.name()).map(StandbyCluster.Holder::epoch).orElse(0L);
    CatalogState claimed =
        context
            .catalog()
            .commit(
                update -> {
                  StandbyState standby = update.getState().standby();
                  if (!update.getState().controls().getPrimary().equals(record)) {
                    throw new RefusedException(
                        "the activation of term %d of tenant %s has ended"
                            .formatted(record.getTerm().number(), tenant));
                  }
                  update.add(
                      new CatalogChange.SetStandby(
                          standby.withEpoch(Math.max(standby.epoch(), fencedEpoch) + 1)));
                });
    try (StandbyReplica replica = cluster.claim(tenant, claimed.standby().epoch())) {
      Duration claimTime = stopwatch.elapsed();
      replica.promote(
          settings,
          claimed
              .controls()
              .findPendingSwitchover()
              .map(Switchover::copy)
              .map(Switchover.Copy::maxStaleTimestamp)
              // The catalog has no state of a copy that was fenced.
              .orElse(StandbyReplica.UNKNOWN_STALE_TIMESTAMP));
      LoggerFactory.getLogger(CopyActivation.class)
          .info(
              "tenant {} took a step to prepare its copy: settings after {} ms, claimed after {} ms, ready after {} ms",
              tenant,
              settingsTime.toMillis(),
              claimTime.toMillis(),
              stopwatch.elapsed().toMillis());
    }
    return claimed.standby().epoch();
  }

  /** After a forced promotion, the log may have changes that the copy lacks, such as a drop. */
  private static long selectSettingsCut(StandbyContext context, PrimaryRecord record)
      throws IOException {
    Fencing.DeposedPrimary deposed =
        context.catalog().getCommittedState().controls().getFencing().deposed();
    long logEnd = record.getLogBoundary() - 1;
    return deposed != null
            && deposed.termNumber() == record.getTerm().number()
            && deposed.syncPoint() > 0
        ? Math.min(deposed.syncPoint(), logEnd)
        : logEnd;
  }

  /** Returns the namespace's settings at {@code cut}, or null if the repository lacks them. */
  static @Nullable NamespaceSettings findSettings(StandbyContext context, long cut)
      throws IOException {
    try (PinnedImage image = new PinnedImage(context, cut, table -> false)) {
      return image.getImage().getSettings();
    } catch (PinnedImage.UnavailableException | CorruptObjectException | FileNotFoundException e) {
      LoggerFactory.getLogger(CopyActivation.class)
          .warn(
              "tenant {} is promoted with the settings that its standby has stored: {}",
              context.catalog().getTenant(),
              e.getMessage());
      return null;
    }
  }
}
