package dev.tallow.tests.plugin;

import static org.awaitility.Awaitility.await;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a {@link WalSource} as capture does, and keeps what it returned. */
final class CaptureProbe {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final WalSource source;
  private final Map<String, Map<String, WalPosition>> positions = new HashMap<>();
  private final List<WalEntry> entries = new ArrayList<>();
  private final Map<String, WalSource.Loss> losses = new HashMap<>();

  CaptureProbe(WalSource source) {
    this.source = source;
  }

  /** Reads every change that was acknowledged before this call. */
  void catchUp() {
    await().atMost(TIMEOUT).ignoreExceptionsInstanceOf(IOException.class).until(this::readServers);
  }

  <T extends WalEntry.Payload> List<WalEntry> listEntries(String tenant, Class<T> type) {
    return entries.stream()
        .filter(entry -> entry.tenant().equals(tenant) && type.isInstance(entry.payload()))
        .toList();
  }

  List<Cell> listCells(String tenant) {
    return listEntries(tenant, WalEntry.Cells.class).stream()
        .flatMap(entry -> ((WalEntry.Cells) entry.payload()).cells().stream())
        .toList();
  }

  List<Operation> listOperations(String tenant) {
    return listEntries(tenant, WalEntry.Change.class).stream()
        .map(entry -> ((WalEntry.Change) entry.payload()).operation())
        .toList();
  }

  List<Gap> listGaps(String tenant) {
    return listLosses(tenant).stream().map(WalSource.Loss::gap).toList();
  }

  List<WalSource.Loss> listLosses(String tenant) {
    return losses.values().stream().filter(loss -> loss.tenants().contains(tenant)).toList();
  }

  /**
   * Returns the tenant's new cells as a replay finds them, in ranges of one entry. Releases
   * nothing.
   */
  List<Cell> replayNewCells(String tenant) {
    // A read fails while HBase is closing a rolled file.
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> replayServers(tenant), cells -> true);
  }

  private List<Cell> replayServers(String tenant) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (String server : source.listServers()) {
      for (Map.Entry<String, WalPosition> end : source.sample(server).ends().entrySet()) {
        WalPosition from = positions.getOrDefault(server, Map.of()).get(end.getKey());
        while (from != null && !source.isJournal(server)) {
          WalSource.Read read = source.read(server, end.getKey(), from, end.getValue(), 1);
          for (WalEntry entry :
              source
                  .reread(
                      server,
                      end.getKey(),
                      from,
                      read.next(),
                      Long.MAX_VALUE,
                      WalSource.Admission.UNLIMITED)
                  .entries()) {
            if (entry.tenant().equals(tenant) && entry.payload() instanceof WalEntry.Cells found) {
              cells.addAll(found.cells());
            }
          }
          from = read.reachedEnd() ? null : read.next();
        }
      }
    }
    return cells;
  }

  private boolean readServers() throws IOException {
    boolean complete = true;
    for (String server : source.listServers()) {
      WalSource.Sample sample = source.sample(server);
      complete &= sample.heldTenants().isEmpty();
      // Like capture, take a repeated loss as it was first reported.
      sample.losses().forEach(loss -> losses.putIfAbsent(loss.id(), loss));
      Map<String, WalPosition> streams = positions.computeIfAbsent(server, name -> new HashMap<>());
      for (Map.Entry<String, WalPosition> end : sample.ends().entrySet()) {
        WalSource.Read read;
        do {
          WalPosition from = streams.getOrDefault(end.getKey(), WalPosition.START);
          read = source.read(server, end.getKey(), from, end.getValue(), 4_096);
          entries.addAll(read.entries());
          read.losses().forEach(loss -> losses.put(loss.id(), loss));
          streams.put(end.getKey(), read.next());
        } while (!read.reachedEnd());
      }
      source.release(server, streams);
      if (sample.finished()) {
        source.retire(server);
      }
    }
    return complete;
  }
}
