package dev.tallow.remote.standby;

import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs one server's shares of one tenant's jobs. A share is claimed at most once in an epoch, so a
 * write of unknown outcome is fenced before its slice runs again. Thread-safe.
 */
public final class JobWorker {
  /** Published, with the tenant's id, while its job has unfinished shares. */
  static final String WORK_TOPIC = "standby-work/";

  /** Published, with the tenant's id, when a share has ended or failed. */
  static final String RESULT_TOPIC = "standby-result/";

  private final StandbyContext context;
  private final List<Claim> claims = new ArrayList<>();
  private final Deque<Claim> idleClaims = new ArrayDeque<>();
  private @Nullable UnindexedPuts unindexedPuts;

  private record Claim(StoredJob job, int index, SliceRunner runner) {}

  public JobWorker(StandbyContext context) {
    this.context = context;
  }

  StandbyContext getContext() {
    return context;
  }

  /** Returns the same object while the index of masked puts has the same start. */
  synchronized UnindexedPuts getUnindexedPuts(StandbyState standby) {
    long stored = standby.replica().indexedFrom();
    long indexedFrom = stored == 0 ? standby.watermark() : stored;
    if (unindexedPuts == null || unindexedPuts.getIndexedFrom() != indexedFrom) {
      unindexedPuts = new UnindexedPuts(context, indexedFrom);
    }
    return unindexedPuts;
  }

  /** Runs one slice of a share that this server has or can claim; returns whether there was one. */
  public boolean runSlice() throws IOException {
    Claim claim = takeClaim();
    if (claim == null) {
      return false;
    }
    boolean unfinished = false;
    try {

      unfinished =
          claim.runner().serves(context.catalog().getRecent().standby()) && advanceShare(claim);
    } finally {
      returnClaim(claim, unfinished);
    }
    return true;
  }

  synchronized boolean hasIdleClaim() {
    return !idleClaims.isEmpty();
  }

  /** Returns whether the share has another slice. */
  private boolean advanceShare(Claim claim) throws IOException {
    ShareState share = claim.job().findShare(claim.index()).orElseThrow();
    TableRange range = claim.job().getPlan().shares().get(claim.index()).range();
    try {
      ShareState next =
          claim.runner().runSlice(range, share, () -> storeShare(claim, share.withRepair()));
      storeShare(claim, next);
      return next.status() == ShareState.Status.RUNNING;
    } catch (IOException | RuntimeException e) {
      ShareState.Status status =
          e instanceof PinnedImage.UnavailableException
              ? ShareState.Status.IMAGE_UNAVAILABLE
              : ShareState.Status.FAILED;
      try {
        storeShare(
            claim,
            claim
                .job()
                .findShare(claim.index())
                .orElseThrow()
                .withFailure(status, Failures.describeFailure(e)));
      } catch (IOException storeFailure) {
        e.addSuppressed(storeFailure);
      }
      throw e;
    }
  }

  private static void storeShare(Claim claim, ShareState state) throws IOException {
    if (!claim.job().tryReplaceShare(claim.index(), state)) {
      throw new IOException(
          "share %d of standby job %s was taken from epoch %d"
              .formatted(claim.index(), claim.job().getId(), state.epoch()));
    }
  }

  private synchronized void returnClaim(Claim claim, boolean unfinished) throws IOException {
    if (unfinished) {
      idleClaims.add(claim);
      return;
    }
    claims.remove(claim);
    context.storage().notifications().publish(RESULT_TOPIC + context.catalog().getTenant());
    if (claims.stream().noneMatch(other -> other.runner() == claim.runner())) {
      claim.runner().close();
    }
  }

  private synchronized @Nullable Claim takeClaim() throws IOException {
    if (!idleClaims.isEmpty()) {
      return idleClaims.remove();
    }
    CatalogState state = context.catalog().getRecent();
    StandbyState standby = state.standby();
    StandbyState.Progress progress = standby.progress();
    if (progress == null || progress.findSecret(standby.epoch()).isEmpty()) {
      return null;
    }
    StoredJob job = StoredJob.find(context, progress.jobId()).orElse(null);
    if (job == null || job.getPlan().epoch() != standby.epoch()) {
      return null;
    }
    List<Claim> current = claims.stream().filter(claim -> claim.runner().serves(standby)).toList();
    List<JobPlan.Share> shares = job.getPlan().shares();
    List<String> servers = context.ownership().getMembers();
    String self = context.ownership().getSelf();
    if (!servers.contains(self)) {
      // This server is slow, so the job's owner would take its share for an abandoned one.
      return null;
    }
    // Each server starts elsewhere, and gets adjacent shares, which have blocks in common.
    int firstIndex = servers.indexOf(self) * shares.size() / servers.size();
    for (int offset = 0;
        offset < shares.size() && current.size() * servers.size() < shares.size();
        offset++) {
      int index = (firstIndex + offset) % shares.size();
      ShareState share = job.findShare(index).orElse(null);
      if (share == null || share.isClaimable(standby.epoch())) {
        ShareState claimed =
            share == null
                ? ShareState.ofFirstClaim(
                    standby.epoch(),
                    self,
                    shares.get(index),
                    job.getPlan().load() == null
                        ? standby.replica().tombstones()
                        : StandbyState.Tombstones.NONE)
                : share.withClaim(standby.epoch(), self);
        if (job.tryReplaceShare(index, claimed)) {
          Claim claim =
              new Claim(
                  job,
                  index,
                  current.isEmpty()
                      ? new SliceRunner(context, state, job.getPlan(), getUnindexedPuts(standby))
                      : current.get(0).runner());
          claims.add(claim);
          return claim;
        }
      } else if (share.status() == ShareState.Status.RUNNING
          && share.server().equals(self)
          && current.stream().noneMatch(claim -> claim.index() == index)) {
        job.tryReplaceShare(
            index,
            share.withFailure(
                ShareState.Status.FAILED,
                "the server restarted, or could not store the share's state"));
      }
    }
    return null;
  }
}
