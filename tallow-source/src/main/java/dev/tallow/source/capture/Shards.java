package dev.tallow.source.capture;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.SharedRefresh;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.source.spool.CapBudget;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The capture shards of a spool, and this process's view of them. Thread-safe. */
public final class Shards {
  /** Also the prefix of the topics that notify of the shards' commits. */
  public static final String DIRECTORY = "capture";

  private static final String LAYOUT = DIRECTORY + "/layout";

  private static final int DEFAULT_SHARD_COUNT = 4;
  private static final int MAX_DEFAULT_SHARD_COUNT = 12;
  private static final long LARGE_SHARD_BYTES = 250_000_000_000L;
  private static final long MIN_SHARD_BYTES = 32 << 20;

  private final List<Shard> shards;
  private final Supplier<Settings> settings;
  private final Storage storage;
  private final Executor readers;
  private final BatchExchange exchange;
  private final SharedRefresh sharedRefresh = new SharedRefresh();
  private volatile CaptureView view;

  /** Fixed by the first agent, because cursors belong to the shard that their server hashes to. */
  public record Layout(int shardCount) {}

  private Shards(Storage storage, Supplier<Settings> settings, int shardCount, Executor readers) {
    this.storage = storage;
    this.readers = readers;
    this.settings = settings;
    this.exchange = new BatchExchange(storage, settings);
    this.shards =
        IntStream.range(0, shardCount)
            .mapToObj(i -> new Shard(i, storage, this::getBudget, exchange))
            .toList();
    shards.forEach(exchange::serveFeed);
    this.view = CaptureView.createEmpty(shardCount);
  }

  public static Shards open(Storage storage, Supplier<Settings> settings) throws IOException {
    return open(storage, settings, Runnable::run);
  }

  /** {@link #refresh} reads the shards concurrently on {@code readers}. */
  public static Shards open(Storage storage, Supplier<Settings> settings, Executor readers)
      throws IOException {
    Layout configured =
        new Layout(
            settings
                .get()
                .find(CaptureSettings.SHARDS)
                .orElseGet(() -> selectShardCount(settings.get())));
    return new Shards(
        storage, settings, readOrCreateLayout(storage, configured).shardCount(), readers);
  }

  private static Layout readOrCreateLayout(Storage storage, Layout layout) throws IOException {
    // Only a running agent can drain a full spool, so a restart must not need to write.
    if (storage.objects().list(DIRECTORY).stream()
        .noneMatch(entry -> LAYOUT.equals(DIRECTORY + "/" + entry.name()))) {
      storage.objects().create(LAYOUT, storage.documents().encode(layout));
    }
    return storage.readDocument(LAYOUT, Layout.class);
  }

  /** Stores the layout again if the spool was emptied, and fails if it has another one now. */
  void restoreLayout() throws IOException {
    int storedCount = readOrCreateLayout(storage, new Layout(shards.size())).shardCount();
    if (storedCount != shards.size()) {
      throw new IOException(
          "the spool now has %d capture shards, and this agent started with %d; restart it"
              .formatted(storedCount, shards.size()));
    }
  }

  /**
   * A shard captures at most its space per pass, so a small cap is not divided into tiny shares. A
   * large cap implies a high write rate, which needs more agents. Each shard costs a commit per
   * pass.
   */
  private static int selectShardCount(Settings settings) {
    long batchBytes = new CapBudget(settings.get(SpoolSettings.CAP)).getBatchBytes();
    long preferredCount =
        Longs.constrainToRange(
            batchBytes / LARGE_SHARD_BYTES, DEFAULT_SHARD_COUNT, MAX_DEFAULT_SHARD_COUNT);
    return (int) Math.max(1, Math.min(preferredCount, batchBytes / MIN_SHARD_BYTES));
  }

  /**
   * Whether an agent's held batches fill half of {@code capture.memory}. They must then be freed
   * after every pass, because a batch that does not fit is written to the spool and read back.
   */
  public boolean isBatchMemoryScarce() {
    return getView().computeLargestHeldBytes() > exchange.getLimitBytes() / 2;
  }

  public BatchExchange getExchange() {
    return exchange;
  }

  /**
   * Reads a range of the batch of {@code extent}, from wherever that is. The caller checks the
   * content.
   *
   * @throws FileNotFoundException if the batch is neither stored nor held
   */
  public byte[] readBatch(Slice.Extent extent, int offset, int length) throws IOException {
    String name = extent.batch();
    if (!HeldBatch.isHeld(extent)) {
      return storage.objects().read(name, offset, length);
    }
    Optional<byte[]> content = exchange.getMemory().readRange(name, offset, length);
    if (content.isPresent()) {
      return content.get();
    }
    // An agent that helps to seal may get its task before it has read the pass.
    Optional<HeldBatch> batch = view.findHeldBatch(name);
    return exchange.fetchRange(
        batch.isPresent()
            ? batch.get()
            : refresh().findHeldBatch(name).orElseThrow(() -> new FileNotFoundException(name)),
        offset,
        length);
  }

  public List<Shard> listShards() {
    return shards;
  }

  /** Writes the deferred checkpoints of the shards that this process owns. */
  public void checkpointOwnedShards(Ownership ownership) throws IOException {
    for (Shard shard : listOwnedShards(ownership)) {
      shard.checkpointIfDue();
    }
  }

  /**
   * Deals the shards out in turn, since hashing so few keys would load the agents unevenly. Those
   * of slow agents are dealt again, so that no other shard moves.
   */
  public List<Shard> listOwnedShards(Ownership ownership) {
    List<String> members = ownership.getMembers().stream().sorted().toList();
    List<String> agents =
        Stream.concat(members.stream(), ownership.getSlowMembers().stream())
            .distinct()
            .sorted()
            .toList();
    List<String> owners = new ArrayList<>();
    shards.forEach(shard -> owners.add(agents.get(shard.getIndex() % agents.size())));
    for (int index = 0; index < owners.size(); index++) {
      if (!members.contains(owners.get(index))) {
        owners.set(
            index,
            Collections.min(
                members, Comparator.comparingInt(member -> Collections.frequency(owners, member))));
      }
    }
    return shards.stream()
        .filter(shard -> owners.get(shard.getIndex()).equals(ownership.getSelf()))
        .toList();
  }

  Shard selectShard(String server) {
    int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(server).asInt();
    return shards.get(Math.floorMod(hash, shards.size()));
  }

  public ShardBudget getBudget() {
    return ShardBudget.of(new CapBudget(settings.get().get(SpoolSettings.CAP)), shards.size());
  }

  /** Returns the last view. Views go back only if an older copy replaces the spool. */
  public CaptureView getView() {
    return view;
  }

  /** Returns a view that includes every commit completed before this call. */
  public CaptureView refresh() throws IOException {
    // Each caller would otherwise list every shard, and getRecent would queue behind them all.
    sharedRefresh.runOrJoin(() -> readShards(Shard::refresh));
    return view;
  }

  /** Returns a view for polling, which reads only the shards whose commits were notified. */
  public CaptureView getRecent() throws IOException {
    return readShards(Shard::getRecent);
  }

  /** As {@link #getRecent} for one shard, so that a slow read of another does not delay it. */
  public void readRecent(Shard shard) throws IOException {
    shard.getRecent();
    updateView();
  }

  private CaptureView readShards(IoFutures.Mapper<Shard, ShardState> reader) throws IOException {
    List<Future<ShardState>> reads = new ArrayList<>();
    shards.forEach(shard -> reads.add(Futures.submit(() -> reader.apply(shard), readers)));
    for (Future<ShardState> read : reads) {
      IoFutures.getResult(read);
    }
    return updateView();
  }

  /** Returns a view that includes every commit that this process has made or read. */
  public synchronized CaptureView updateView() throws IOException {
    List<ShardState> states = new ArrayList<>();
    for (Shard shard : shards) {
      states.add(shard.getState());
    }
    view = view.withStates(states);
    return view;
  }
}
