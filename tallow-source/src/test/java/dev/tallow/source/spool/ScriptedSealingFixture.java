package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.SealExecutors;
import dev.tallow.source.sequence.Sequencer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs capture and sealing of one scripted WAL on the calling thread. */
abstract class ScriptedSealingFixture {
  static final String TENANT = "tenant";
  static final String MASTER = "master";
  private static final long PASS_INTERVAL_MILLIS = 1_000;
  private static final int PASS_COUNT = 6;
  static final RegionEpoch EPOCH = new RegionEpoch("region", 1, 1, KeyRange.ALL);
  private static final byte[] KEY = {'k'};
  static final WalEntry.Payload CELLS =
      new WalEntry.Cells(List.of(new Cell(KEY, KEY, KEY, 1, CellType.PUT, KEY, Cell.EMPTY, 0, 0)));

  private final List<WalEntry> entries = new ArrayList<>();
  final List<WalSource.Loss> losses = new ArrayList<>();
  private final List<ShardCapture> captures = new ArrayList<>();
  Set<String> heldTenants = Set.of();
  private final Map<String, Long> greatestCounts = new HashMap<>();
  Set<String> unreachableServers = Set.of();
  Path spoolDirectory;
  long time = 1_800_000_000_000L;
  private Spool spool;
  private Sequencer sequencer;

  /** One RegionServer with {@code entries} and {@code losses}, and a master with no journal. */
  private final class ScriptedSource extends ShardSpaceTest.Backlog {
    @Override
    public Set<String> listServers() {
      return Set.of("server", MASTER);
    }

    @Override
    public boolean isJournal(String server) {
      return server.equals(MASTER);
    }

    @Override
    public Sample sample(String server) {
      return isJournal(server)
          ? new Sample(Map.of(), false, heldTenants, List.of())
          : new Sample(
              Map.of("wal", new WalPosition(server, entries.size())), false, Set.of(), List.of());
    }

    @Override
    public Sample sampleForPass(String server, long committedCount) throws IOException {
      if (unreachableServers.contains(server)) {
        throw new IOException(server + " is unreachable");
      }
      Sample sample = sample(server);
      long greatestCount = greatestCounts.merge(server, committedCount, Math::max);
      return new Sample(
          isJournal(server) ? Map.of("journal", WalPosition.START) : sample.ends(),
          false,
          sample.heldTenants(),
          List.of(),
          Set.of(),
          null,
          greatestCount);
    }

    @Override
    public Read read(
        String server, String stream, WalPosition from, WalPosition end, long maxBytes) {
      List<WalEntry> unread = List.copyOf(entries.subList((int) from.offset(), entries.size()));
      return new Read(unread, end, true, unread.size(), List.copyOf(losses));
    }
  }

  /** Returns {@code log.cap}, which determines the number of shards. */
  abstract String getLogCap();

  @BeforeEach
  void sealFirstWrite(@TempDir Path directory) throws Exception {
    Settings settings = new Settings(Map.of("log.cap", getLogCap(), "log.seal-interval", "1s"));
    spoolDirectory = directory;
    Storage storage = Storages.open(new FileObjectStore(directory));
    InstantSource clock = () -> Instant.ofEpochMilli(time);
    Shards shards = Shards.open(storage, () -> settings);
    WalSource source = new ScriptedSource();
    SingleMember ownership = new SingleMember();
    for (Shard shard : shards.listShards()) {
      captures.add(
          new ShardCapture(
              shards, shard, source, ownership, clock, new Stalls(clock), Runnable::run));
    }
    spool = new CappedSpool(storage, () -> settings, clock);
    sequencer =
        new Sequencer(
            storage, shards, spool, source, () -> settings, ownership, clock, SealExecutors.DIRECT);
    appendEntry(EPOCH, new WalEntry.RegionOpen());
    appendEntry(EPOCH, CELLS);
    runPasses();
    assertThat(listSegments()).anyMatch(segment -> !segment.parts().isEmpty());
  }

  /** Returns the entry's write time, which is a minute after the previous pass or entry. */
  long appendEntry(RegionEpoch epoch, WalEntry.Payload payload) {
    time += Duration.ofMinutes(1).toMillis();
    long sequenceId = epoch.openSequenceId() + entries.size();
    entries.add(new WalEntry(TENANT, "t", epoch, sequenceId, time, payload));
    return time;
  }

  void runPasses() throws Exception {
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      time += PASS_INTERVAL_MILLIS;
      for (ShardCapture capture : captures) {
        capture.runOnce();
      }
      for (String tenant : sequencer.listTenantsToSeal()) {
        sequencer.runOnce(tenant);
      }
    }
  }

  private List<Segment> listSegments() throws IOException {
    return spool.open(TENANT).refresh().queue().stream().map(queued -> queued.segment()).toList();
  }

  /** Returns the last time that the log covers before its first gap. */
  Optional<Long> findGapStart() throws IOException {
    return listSegments().stream()
        .filter(segment -> segment.gap() != null)
        .map(Segment::from)
        .findFirst();
  }
}
