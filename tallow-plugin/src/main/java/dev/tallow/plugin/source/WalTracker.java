package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.wal.AbstractFSWAL;
import org.apache.hadoop.hbase.regionserver.wal.AsyncFSWAL;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the files of one WAL stream as it rolls, before a sample can name them. */
final class WalTracker implements WALActionsListener {
  private static final Logger LOG = LoggerFactory.getLogger(WalTracker.class);

  /** HBase normally closes a rolled file within this time. */
  private static final long CLOSE_DELAY_SECONDS = 1;

  private final AbstractFSWAL<?> wal;
  private final WalLinks links;
  private final RecordWriter writer;
  private final Consumer<String> lossRecorder;

  /** The link of the last roll. HBase holds its roll lock around both calls of a listener. */
  private volatile WalLinks.@Nullable Link lastLink;

  /** The file of the current writer. After a failed roll, HBase names one that was never in use. */
  private final AtomicReference<@Nullable WalFileName> activeFile = new AtomicReference<>();

  private final AtomicBoolean streamFailed = new AtomicBoolean();
  private volatile boolean closed;

  /** Guarded by this tracker. */
  private WalLinks.@Nullable Length recordedLength;

  static final class ClosedWalException extends IOException {
    private static final long serialVersionUID = 1L;

    ClosedWalException(WAL wal) {
      super("WAL " + wal + " has no open file");
    }
  }

  WalTracker(
      AbstractFSWAL<?> wal, WalLinks links, RecordWriter writer, Consumer<String> lossRecorder) {
    this.wal = wal;
    this.links = links;
    this.writer = writer;
    this.lossRecorder = lossRecorder;
  }

  void startTracking() throws IOException {
    wal.registerWALActionsListener(this);
    wal.registerWALActionsListener(new ClockSteps(System::currentTimeMillis, System::nanoTime));
    WalFileName first = getSyncedOffset().file();
    activeFile.compareAndSet(null, first);
    recordFile(new WalLinks.Link(first, null));
  }

  @Override
  public void logRollRequested(RollRequestReason reason) {
    streamFailed.compareAndSet(false, reason == RollRequestReason.ERROR);
  }

  @Override
  public void preLogRoll(Path oldPath, Path newPath) {
    Hook.runGuarded(
        () -> {
          WalLinks.Link last = lastLink;
          WalFileName previous = last == null ? resolveFile(oldPath) : last.file();
          // HBase already answers to the new name, with the length of the old writer.
          long length = wal.getLogFileSizeIfBeingWritten(newPath).orElse(0);
          var link =
              new WalLinks.Link(
                  WalFileName.parse(newPath.getName()), new WalOffset(previous, length));
          lastLink = link;
          recordFile(link);
        },
        lossRecorder);
  }

  /** Adds what was synced during the roll. HBase reports that until the file is closed. */
  @Override
  public void postLogRoll(Path oldPath, Path newPath) {
    Hook.runGuarded(
        () -> {
          activeFile.set(WalFileName.parse(newPath.getName()));
          WalLinks.Link link = lastLink;
          WalOffset previous = link == null ? null : link.predecessor();
          long length = wal.getLogFileSizeIfBeingWritten(oldPath).orElse(0);
          if (link != null && previous != null && length > previous.offset()) {
            var updated = new WalLinks.Link(link.file(), new WalOffset(previous.file(), length));
            writer.write(control -> links.replaceLink(link, updated));
          }
          if (wal instanceof AsyncFSWAL) {
            boolean failed = streamFailed.getAndSet(false) && length > 0;
            WalLeaseRecovery.EXECUTOR.schedule(
                () ->
                    recordCompleteLength(
                        oldPath, failed ? OptionalLong.of(length) : OptionalLong.empty()),
                failed ? 0 : CLOSE_DELAY_SECONDS,
                TimeUnit.SECONDS);
          }
        },
        lossRecorder);
  }

  /**
   * Lets capture pass a rolled file that HBase is still closing, which a silent DataNode can delay
   * for minutes. A crash would replay entries beyond the file's synced length. AsyncFSWAL appends
   * those to the next file again, so capture can skip them once a later sync has succeeded.
   *
   * @param failedLength the synced length of a failed stream. Its recovery can drop entries that
   *     capture has read from a replica, so it gets a marker even if it is closed at once.
   */
  private void recordCompleteLength(Path rolledPath, OptionalLong failedLength) {
    try {
      OptionalLong length =
          failedLength.isPresent() ? failedLength : wal.getLogFileSizeIfBeingWritten(rolledPath);
      if (length.isPresent() && !closed) {
        wal.sync();
        var end = new WalOffset(WalFileName.parse(rolledPath.getName()), length.getAsLong());
        var complete = new WalLinks.Length(WalLinks.LengthKind.COMPLETE, end);
        writer.write(control -> links.addLength(complete, null));
      }
    } catch (IOException e) {
      LOG.warn("Tallow's capture waits until {} is closed: {}", rolledPath, e.toString());
    }
  }

  /**
   * Records the synced length, so that capture detects a later truncation below it. Sealing assumes
   * that a lost tail has no flushed entry, so a length that HDFS refuses joins the backlog.
   */
  synchronized void recordSyncedLength() {
    WalLinks.Length length;
    try {
      length = new WalLinks.Length(WalLinks.LengthKind.SYNCED, getSyncedOffset());
    } catch (IOException e) {
      LOG.warn("Tallow cannot read the synced length of {}: {}", wal, e.toString());
      return;
    }
    WalLinks.Length previous = recordedLength;
    if (length.equals(previous)) {
      return;
    }
    boolean sameFile = previous != null && previous.end().file().equals(length.end().file());
    try {
      links.addLength(length, sameFile ? previous : null);
      recordedLength = length;
    } catch (IOException e) {
      LOG.warn("Tallow cannot record the synced length of {}: {}", wal, e.toString());
      writer.write(control -> links.addLength(length, null));
    }
  }

  /** After a failed roll, HBase closes the WAL seconds before it aborts the server. */
  @Override
  public void logCloseRequested() {
    closed = true;
  }

  private void recordFile(WalLinks.Link link) {
    writer.write(
        control -> {
          links.addLink(link);
          control.getServer(link.file().server()).addWalFile(link.file());
        });
  }

  /** Unlike {@link #getSyncedOffset}, does not wait for a roll, which waits for the writer. */
  WalFileName getCurrentFile() {
    return resolveFile(wal.getCurrentFileName());
  }

  /** Whether HBase refuses every further append. */
  boolean isClosed() {
    return closed;
  }

  private WalFileName resolveFile(Path currentPath) {
    return Objects.requireNonNullElseGet(
        activeFile.get(), () -> WalFileName.parse(currentPath.getName()));
  }

  /** Waits for a roll only while that replaces the writer. */
  WalOffset getSyncedOffset() throws IOException {
    WalOffset offset = findOffsetBetweenRolls();
    return offset == null ? readOffsetUnderRollLock() : offset;
  }

  /**
   * HBase holds its roll lock while it creates the next file, which takes a minute with a silent
   * DataNode, and goes on using the current writer. It closes or replaces that writer only between
   * {@link #preLogRoll} and {@link #postLogRoll}, or after {@link #logCloseRequested}. So the
   * length belongs to the active file if neither period has begun by the end of the read.
   */
  private @Nullable WalOffset findOffsetBetweenRolls() throws IOException {
    WalLinks.Link link = lastLink;
    WalFileName file = activeFile.get();
    if (file == null || (link != null && !link.file().equals(file))) {
      return null;
    }
    try {
      if (PrivateField.WAL_WRITER.getField().get(wal) instanceof WALProvider.WriterBase current) {
        long length = current.getSyncedLength();
        return Objects.equals(link, lastLink) && !closed ? new WalOffset(file, length) : null;
      }
      return null;
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot read the writer of WAL " + wal, e);
    }
  }

  private WalOffset readOffsetUnderRollLock() throws IOException {
    // The length is absent if the WAL rolled between the two calls, or is closed.
    for (int attempt = 0; attempt < 10; attempt++) {
      Path path = wal.getCurrentFileName();
      OptionalLong length = wal.getLogFileSizeIfBeingWritten(path);
      WalFileName file = resolveFile(path);
      WalLinks.Link link = lastLink;
      // After a roll that failed between its two calls of this listener, the writer is unknown.
      if (length.isPresent()
          && path.equals(wal.getCurrentFileName())
          && (link == null || link.file().equals(file))) {
        return new WalOffset(file, length.getAsLong());
      }
    }
    throw new ClosedWalException(wal);
  }
}
