package dev.tallow.source.spool;

import dev.tallow.common.link.BackfillRemote;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Ownership;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends the superseded puts of the net segments that the remote site has confirmed, oldest first,
 * and releases each part once it is durable there. Any number of agents may send one tenant's.
 */
public final class BackfillSender {
  /** The parts of one tenant that are read, sent and stored at the same time. */
  public static final int STREAM_COUNT = 4;

  /** Bounds one pass, so that tenants take turns. */
  private static final int MAX_PASS_PART_COUNT = 32;

  /** The remote site replaces the cause if it has evidence that the repository went back. */
  private static final Gap UNRECORDED_LOSS =
      new Gap(
          Gap.Cause.CAPTURE_LOSS,
          "the source no longer has the backfill of this range, so the repository or the spool was replaced by an older copy");

  private final CappedSpool spool;
  private final BackfillRemote remote;
  private final Executor executor;

  public BackfillSender(CappedSpool spool, BackfillRemote remote, Executor executor) {
    this.spool = spool;
    this.remote = remote;
    this.executor = executor;
  }

  private List<Backfill> listSendable(SpoolState state) {
    return remote.isUp()
        ? state.backfills().stream()
            .filter(backfill -> backfill.to() <= state.releasedTo())
            .toList()
        : List.of();
  }

  /** Reports the tenant's lost backfill. It must not wait for a call of {@link #sendParts}. */
  public void reportLosses(String tenant) throws IOException, InterruptedException {
    TenantQueue queue = spool.open(tenant);
    for (Backfill backfill : listSendable(queue.getState())) {
      if (backfill.loss() == null) {
        break;
      }
      remote.sendWatermark(
          new BackfillRemote.Watermark(backfill.tenant(), backfill.to(), backfill.loss()));
      queue.commit(state -> List.of(new SpoolChange.PutBackfill(backfill.withParts(List.of()))));
    }
  }

  /** Sends the tenant's oldest parts. */
  public void sendParts(String tenant) throws IOException {
    TenantQueue queue = spool.open(tenant);
    List<Backfill> sendable = listSendable(queue.getState());
    if (sendable.isEmpty()) {
      return;
    }
    Queue<BackfillRemote.Part> parts =
        sendable.stream()
            .flatMap(
                backfill ->
                    backfill.parts().stream()
                        .map(part -> new BackfillRemote.Part(backfill.tenant(), part)))
            .limit(MAX_PASS_PART_COUNT)
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    Callable<Boolean> stream =
        () -> {
          for (BackfillRemote.Part part = parts.poll(); part != null; part = parts.poll()) {
            sendPart(queue, part);
          }
          return true;
        };
    IoFutures.callAll(Collections.nCopies(STREAM_COUNT, stream), executor);
  }

  private void sendPart(TenantQueue queue, BackfillRemote.Part part)
      throws IOException, InterruptedException {
    ObjectRef object = part.object();
    if (queue.getState().isPaused()) {
      return;
    }
    Optional<byte[]> content = readIntactPart(queue, object);
    if (content.isEmpty()) {
      String message = "backfill part " + object.name() + " in the spool is missing or corrupt";
      queue.evictBackfill(
          backfill -> backfill.parts().contains(object), new Gap(Gap.Cause.CORRUPTION, message));
      return;
    }
    remote.sendPart(part, content.get());
    queue.commit(state -> listReleaseChanges(state, object));
    queue.getFiles().delete(List.of(object));
  }

  private static Optional<byte[]> readIntactPart(TenantQueue queue, ObjectRef part)
      throws IOException {
    try {
      return Optional.of(queue.readPart(part, 0, Math.toIntExact(part.size())))
          .filter(content -> Checksums.compute(content) == part.checksum());
    } catch (FileNotFoundException | CorruptObjectException e) {
      return Optional.empty();
    }
  }

  private static List<SpoolChange> listReleaseChanges(SpoolState state, ObjectRef sent) {
    return state.backfills().stream()
        .filter(backfill -> backfill.parts().contains(sent))
        .map(
            backfill ->
                backfill.withParts(
                    backfill.parts().stream().filter(part -> !part.equals(sent)).toList()))
        .<SpoolChange>flatMap(
            remaining ->
                Stream.of(
                    new SpoolChange.PutBackfill(remaining),
                    new SpoolChange.ConfirmBackfillPart(sent.checksum())))
        .toList();
  }

  /**
   * Sends the watermark of each owned tenant that the remote site awaits backfill for. That ends
   * the wait for parts that an older copy of the repository or of the spool has lost. The loss is
   * final, so the queue is read again: a cached one may lack the previous owner's backfill.
   */
  public void sendWatermarks(Ownership ownership) throws IOException, InterruptedException {
    for (TenantId tenant : remote.listPendingTenants()) {
      if (ownership.owns(tenant.name())) {
        SpoolState state = spool.open(tenant.name()).refresh();
        remote.sendWatermark(
            new BackfillRemote.Watermark(
                tenant, state.getBackfilledTo(), UNRECORDED_LOSS, state.sentBackfillChecksums()));
      }
    }
  }
}
