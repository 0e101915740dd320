package dev.tallow.remote.catalog;

import dev.tallow.remote.catalog.StandbyState.Tombstones;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Short steps that the standby has acknowledged, as the tenant's tail in a group log records them.
 * The catalog's state includes the newest record, and its next commit repeats that.
 *
 * <p>A record stays true after its epoch has ended, and so it still counts: the next step, which a
 * later epoch must recognize by the watermark, may have begun from it.
 *
 * @param from the watermark of the applier's last commit to the catalog. Since then only the
 *     remaining components have changed, so the record applies to any watermark up to {@code to}.
 * @param tombstones as in the {@link StandbyState.Replica} after the steps, like {@code
 *     indexedFrom}
 */
public record CompletedStep(
    long epoch, long from, long to, Tombstones tombstones, long indexedFrom) {
  private static final int FIELD_COUNT = 7;

  public static CompletedStep parse(byte[] content) {
    // A record from before format 6 lacks the last field.
    ByteBuffer input = ByteBuffer.wrap(Arrays.copyOf(content, FIELD_COUNT * Long.BYTES));
    return new CompletedStep(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        new Tombstones(
            input.getLong(), input.getLong(), input.getLong((FIELD_COUNT - 1) * Long.BYTES)),
        input.getLong());
  }

  public byte[] encode() {
    return ByteBuffer.allocate(FIELD_COUNT * Long.BYTES)
        .putLong(epoch)
        .putLong(from)
        .putLong(to)
        .putLong(tombstones.maxTimestamp())
        .putLong(tombstones.maxStaleTimestamp())
        .putLong(indexedFrom)
        .putLong(tombstones.maxClockTimestamp())
        .array();
  }

  /** Returns the state after this step, given one that it {@link #follows}. */
  public StandbyState advanceStandby(StandbyState before) {
    return before.withProgress(
        to,
        to,
        before.replica().withCompletedWrites(tombstones, to, indexedFrom).withFencedEpoch(epoch));
  }

  /**
   * Whether this record advances {@code standby}. It does not once a later epoch has begun to
   * replay the step or has written, nor in an older repository that lacks its epoch or its start.
   */
  public boolean follows(StandbyState standby) {
    return standby.phase() == StandbyState.Phase.FOLLOWING
        && standby.replica().fencedEpoch() <= epoch
        && epoch <= standby.epoch()
        && from <= standby.watermark()
        && standby.watermark() < to
        && !standby.hasPendingStep()
        && standby.progress() == null;
  }

  /** Lists the change by which the encoded {@code steps}, oldest first, advance {@code state}. */
  static List<CatalogChange> listChanges(CatalogState state, List<byte[]> steps) {
    StandbyState standby = state.standby();
    for (byte[] content : steps) {
      CompletedStep step = parse(content);
      standby = step.follows(standby) ? step.advanceStandby(standby) : standby;
    }
    return standby.watermark() == state.standby().watermark()
        ? List.of()
        : List.of(new CatalogChange.SetStandby(standby));
  }

  static CatalogState advanceState(CatalogState state, List<byte[]> steps) {
    List<CatalogChange> changes = listChanges(state, steps);
    return changes.isEmpty() ? state : CatalogMachine.INSTANCE.apply(state, changes.get(0));
  }
}
