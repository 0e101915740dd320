package dev.tallow.common.group;

import com.google.common.collect.Lists;
import dev.tallow.common.format.LogFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The unfolded frames of a tail, or a prefix of them. Frames are numbered, so a missing one is a
 * loss and is never taken for an idle range.
 *
 * @param frames the intact ones, in order. Times that neither they nor a loss cover are idle.
 * @param isPrefix whether the limit of bytes has ended the scan
 */
record TailScan(List<LogFrame> frames, List<Loss> losses, TailPosition end, boolean isPrefix) {
  /** Consecutive frames that are missing or corrupt, with the idle ranges around them. */
  record Loss(TailPosition start, TailPosition end) {}

  /** Where a frame is stored. */
  record Location(Pack pack, PackIndex.Entry entry) {}

  /**
   * Locates the unfolded frames of {@code tail} by their numbers, and omits those of lost packs.
   */
  static NavigableMap<Long, Location> locateFrames(
      GroupLogs logs, Attachment attachment, GroupState state, Tail tail) throws IOException {
    NavigableMap<Long, Location> locations = new TreeMap<>();
    for (Pack pack : state.listPacks(tail)) {
      for (PackIndex.Entry entry :
          logs.getPacks().listEntries(attachment.log(), pack, attachment.tailId())) {
        if (entry.number() > attachment.folded().frameCount()
            && entry.number() <= tail.end().frameCount()) {
          // An earlier pack can have a frame with this number that its commit omitted.
          locations.put(entry.number(), new Location(pack, entry));
        }
      }
    }
    return locations;
  }

  /**
   * Reads from the attachment's position. It stops at the first frame after {@code maxBytes}, or
   * before the first that ends after {@code maxTime}.
   */
  static TailScan readTail(
      GroupLogs logs,
      Attachment attachment,
      GroupState state,
      Tail tail,
      long maxBytes,
      long maxTime)
      throws IOException {
    List<StoredFrame> storedFrames = new ArrayList<>();
    TailPosition end = tail.end();
    boolean isPrefix = false;
    NavigableMap<Long, Location> locations = locateFrames(logs, attachment, state, tail);
    if (!locations.isEmpty()) {
      FrameEncryption cipher = logs.openCipher(tail.tenant());
      for (Location location : locations.values()) {
        Optional<StoredFrame> stored = readFrame(logs, attachment, location, cipher);
        // A frame before the folded time belongs to a history that a rollback has replaced.
        if (stored.isEmpty() || stored.get().start().time() < attachment.folded().time()) {
          continue;
        }
        boolean fits = stored.get().frame().getTo() <= maxTime;
        if (!fits
            || stored.get().start().byteCount() - attachment.folded().byteCount() >= maxBytes) {
          end = stored.get().start();
          isPrefix = fits;
          break;
        }
        storedFrames.add(stored.get());
      }
    }
    return verifyChain(
        attachment.folded(), storedFrames, end.withTime(Math.min(end.time(), maxTime)), isPrefix);
  }

  /** A tail and its attachment, as if the frames before one of them were folded. */
  record Suffix(Attachment attachment, Tail tail) {}

  /**
   * Returns a suffix that has every unfolded frame which ends after {@code time}, and at most about
   * twice as many. The search reads no earlier pack.
   */
  static Suffix findSuffix(
      GroupLogs logs, Attachment attachment, GroupState state, Tail tail, long time)
      throws IOException {
    TailPosition folded = attachment.folded();
    long probedNumber = tail.end().frameCount();
    for (Pack pack :
        time > folded.time() ? Lists.reverse(state.listPacks(tail)) : List.<Pack>of()) {
      for (PackIndex.Entry entry :
          Lists.reverse(logs.getPacks().listEntries(attachment.log(), pack, attachment.tailId()))) {
        if (entry.number() <= probedNumber && entry.number() > folded.frameCount()) {
          Optional<TailPosition> start =
              readFrame(logs, attachment, new Location(pack, entry), logs.openCipher(tail.tenant()))
                  .map(StoredFrame::start)
                  .filter(position -> folded.time() <= position.time() && position.time() <= time);
          if (start.isPresent()) {
            return new Suffix(
                new Attachment(attachment.log(), attachment.tailId(), start.get()),
                pack.kind() == Pack.Kind.SHARED ? tail.withFirstPack(pack.number()) : tail);
          }
          probedNumber = entry.number() - (tail.end().frameCount() - entry.number() + 1);
        }
      }
    }
    return new Suffix(attachment, tail);
  }

  private static Optional<StoredFrame> readFrame(
      GroupLogs logs, Attachment attachment, Location location, FrameEncryption cipher)
      throws IOException {
    PackIndex.Entry entry = location.entry();
    return logs.getPacks()
        .readFrame(
            attachment.log(),
            location.pack(),
            entry,
            bytes -> StoredFrame.decrypt(cipher, entry.tailId(), entry.number(), bytes));
  }

  /** Keeps the frames that agree with their successor's digest, if that successor is intact. */
  private static TailScan verifyChain(
      TailPosition start, List<StoredFrame> storedFrames, TailPosition end, boolean isPrefix) {
    List<LogFrame> frames = new ArrayList<>();
    List<Loss> losses = new ArrayList<>();
    TailPosition position = start;
    for (int index = 0; index < storedFrames.size(); index++) {
      StoredFrame stored = storedFrames.get(index);
      TailPosition after = stored.start().advanceBy(stored.frame());
      TailPosition next =
          index + 1 < storedFrames.size() ? storedFrames.get(index + 1).start() : end;
      if (next.frameCount() == after.frameCount() && !after.isIdleUntil(next)) {
        continue;
      }
      addLoss(position, stored.start(), losses);
      frames.add(stored.frame());
      position = after;
    }
    addLoss(position, end, losses);
    return new TailScan(frames, losses, end, isPrefix);
  }

  private static void addLoss(TailPosition start, TailPosition end, List<Loss> losses) {
    if (!start.isIdleUntil(end) && start.time() < end.time()) {
      losses.add(new Loss(start, end));
    }
  }

  /**
   * Whether the losses are real. Otherwise the packs were released or relocated during the scan,
   * and were then deleted; both raise {@link Tail#firstPack} before the deletion. Or the last frame
   * was revoked.
   */
  boolean areLossesConfirmed(GroupLogs logs, Attachment attachment, Tail scanned)
      throws IOException {
    return losses.isEmpty()
        || logs.refreshState(attachment.log())
            .findTail(attachment)
            .filter(tail -> tail.firstPack() == scanned.firstPack())
            .filter(tail -> tail.lastPack() >= scanned.lastPack())
            .isPresent();
  }
}
