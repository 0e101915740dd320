package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnknownOutcomeException;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.Shards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One more agent's pass of each shard, whose commits take effect when a script says so. */
final class DelayedCapture implements ObjectStore {
  private final MemoryObjectStore disk;
  private final SimulatedCluster cluster;
  private final Map<String, byte[]> commits = new TreeMap<>();
  private boolean passStarted;

  private DelayedCapture(Simulation simulation) {
    this.disk = simulation.spoolDisk;
    this.cluster = simulation.cluster;
  }

  /** Runs each pass up to the create of its commit. */
  static DelayedCapture runPasses(Simulation simulation) throws IOException {
    DelayedCapture store = new DelayedCapture(simulation);
    SimulatedProcess process =
        new SimulatedProcess(simulation.scheduler, "delayed", new ArrayList<>());
    SimulatedWalSource source =
        new SimulatedWalSource(simulation.cluster, process, PlantedBug.NONE);
    Shards shards = Shards.open(process.connect(store), () -> simulation.settings);
    for (Shard shard : shards.listShards()) {
      store.runPass(
          new ShardCapture(
              shards, shard, source, process, process, new Stalls(process), Runnable::run));
    }
    return store;
  }

  private void runPass(ShardCapture capture) {
    SimulatedCluster.ListingHook previousHook = cluster.listingHook;
    passStarted = false;
    cluster.listingHook = () -> passStarted = true;
    assertThatThrownBy(capture::runOnce).isInstanceOf(UnknownOutcomeException.class);
    cluster.listingHook = previousHook;
  }

  void createCommits() {
    commits.forEach(disk::create);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    if (passStarted && name.endsWith(".commit")) {
      commits.put(name, content);
      throw new IOException("the create of " + name + " is delayed");
    }
    return disk.create(name, content);
  }

  @Override
  public void replace(String name, byte[] content) {
    disk.replace(name, content);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return disk.read(name);
  }

  @Override
  public List<Entry> list(String directory) {
    return disk.list(directory);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }
}
