package dev.tallow.tests.simulation;

import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.source.sequence.PartExchange;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One life of an agent or server: its clock, its membership, and the faults at its storage calls.
 * It runs one step at a time, and other processes run while it is paused inside a step.
 */
final class SimulatedProcess implements Ownership, InstantSource {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedProcess.class);

  final SimulatedHeartbeats heartbeats;

  private final Scheduler scheduler;
  private final String name;
  private final List<SimulatedProcess> peers;
  private final long skewMillis;
  private boolean alive = true;
  private boolean busy;
  private long sessionExpiredUntil;
  private long partitionedUntil;
  private Runnable pausedAction;
  private int callsUntilPause;
  private LateCreate lateCreate;

  /** Runs {@code onStep} before each step, until {@code action} precedes a matching create. */
  record LateCreate(Predicate<String> objectNames, Runnable onStep, Runnable action) {}

  /** Unwinds a crashed process, whose later calls all fail. */
  private static final class CrashError extends Error {
    private static final long serialVersionUID = 1L;

    CrashError() {
      super("the process crashed", null, false, false);
    }
  }

  /** Joins {@code peers}, the live processes of a site. */
  SimulatedProcess(Scheduler scheduler, String name, List<SimulatedProcess> peers) {
    this.scheduler = scheduler;
    this.name = name;
    this.peers = peers;
    this.skewMillis = scheduler.drawSkew();
    this.heartbeats = new SimulatedHeartbeats(scheduler, this, peers);
    peers.add(this);
  }

  boolean isAlive() {
    return alive;
  }

  /** Another process runs during a step only while this one is paused. */
  boolean isResponsive() {
    return alive && !busy;
  }

  void crash() {
    alive = false;
    peers.remove(this);
    scheduler.count("crash");
  }

  /** Stops the process, which keeps its share of the work until its session times out. */
  void crashSilently(long timeoutMillis) {
    alive = false;
    scheduler.schedule(timeoutMillis, () -> peers.remove(this));
    scheduler.count("silent host loss");
  }

  /** Runs {@code action} in the middle of a step, just before a later external effect. */
  void pauseAround(Runnable action) {
    pausedAction = action;
    callsUntilPause = scheduler.random.nextInt(60);
  }

  void setLateCreate(LateCreate create) {
    lateCreate = create;
  }

  private void startStep() {
    busy = true;
    if (lateCreate != null) {
      lateCreate.onStep().run();
    }
  }

  private void maybeDelayCreate(String object) {
    if (lateCreate != null && busy && lateCreate.objectNames().test(object)) {
      long millis = 1 + scheduler.drawMillis(3);
      scheduler.schedule(scheduler.random.nextLong(millis), lateCreate.action()::run);
      lateCreate = null;
      pauseFor(millis);
      scheduler.count("late " + object.substring(object.lastIndexOf('.') + 1));
      if (alive && scheduler.drawBoolean(0.5)) {
        crash();
      }
    }
  }

  /** Cuts the process off from ZooKeeper, so that it believes it owns everything. */
  void partition(long millis) {
    partitionedUntil = scheduler.getTime() + millis;
    sessionExpiredUntil = partitionedUntil;
    scheduler.count("partition");
  }

  /** Runs a periodic task; a period in which the process is paused is skipped. */
  void repeat(double ticks, Task task) {
    scheduler.repeat(
        ticks,
        this::isAlive,
        () -> {
          if (!busy) {
            runStep(task);
          }
        });
  }

  /** As {@link #repeat} for each tick. A run of {@code operation} includes the skipped periods. */
  void repeatTimed(String operation, Task task) {
    Deque<Runnable> dueRuns = new ArrayDeque<>();
    scheduler.repeat(
        1,
        this::isAlive,
        () -> {
          if (dueRuns.isEmpty()) {
            dueRuns.add(heartbeats.timer.startRun(operation));
          }
          if (!busy) {
            runStep(task);
            dueRuns.remove().run();
          }
        });
  }

  /** Runs {@code task} once the process is free, or {@code onCrash} if it is dead by then. */
  void post(long delayMillis, Task task, Runnable onCrash) {
    scheduler.schedule(
        delayMillis,
        () -> {
          if (busy && alive) {
            post(1 + scheduler.drawMillis(0.5), task, onCrash);
            return;
          }
          if (alive) {
            runStep(task);
          }
          if (!alive) {
            onCrash.run();
          }
        });
  }

  /** Runs {@code task} for each key; as in production, one key's failure skips no other. */
  <K> void runForEach(Collection<K> keys, TaskRunner.KeyedTask<K> task)
      throws InterruptedException {
    for (K key : keys) {
      try {
        task.run(key);
      } catch (IOException | RefusedException e) {
        scheduler.count("failed step");
        LOG.warn("a step of {} failed at {}: {}", name, scheduler.getTime(), e.toString());
      }
    }
  }

  /** Runs a request now. It fails if the process is paused, or crashes. */
  void serve(Task request) throws IOException, InterruptedException {
    if (busy || !alive) {
      throw new IOException(name + " does not answer");
    }
    startStep();
    try {
      request.run();
    } catch (RuntimeException | Error e) {
      if (alive) {
        throw e;
      }
      throw new IOException(name + " crashed", e);
    } finally {
      busy = false;
    }
  }

  private void runStep(Task task) throws InterruptedException {
    startStep();
    try {
      runForEach(List.of(task), Task::run);
    } catch (RuntimeException | Error e) {
      if (alive) {
        throw e;
      }
    } finally {
      busy = false;
    }
  }

  /** Called before each external effect. It may pause, crash or fail the process. */
  void injectFault() throws IOException {
    if (pausedAction != null && alive && busy && callsUntilPause-- == 0) {
      scheduler.schedule(scheduler.drawMillis(1), pausedAction::run);
      pausedAction = null;
      pauseFor(scheduler.scenario.tickMillis() + scheduler.drawMillis(5));
    }
    if (alive && busy && heartbeats.getCallMillis() > 0) {
      scheduler.runUntil(scheduler.getTime() + heartbeats.getCallMillis());
    }
    double rate = scheduler.injectsFaults() ? scheduler.scenario.faultRate() : 0;
    if (alive && busy && rate > 0 && scheduler.drawBoolean(rate * 4)) {
      int kind = scheduler.random.nextInt(40);
      if (kind == 0) {
        crash();
      } else if (kind == 1) {
        pauseFor(scheduler.drawMillis(6));
      } else if (kind < 6) {
        throw new IOException("injected failure");
      } else {
        scheduler.runUntil(scheduler.getTime() + scheduler.drawMillis(0.3));
      }
    }
    if (!alive) {
      throw new CrashError();
    }
  }

  private void pauseFor(long millis) {
    sessionExpiredUntil = scheduler.getTime() + millis;
    scheduler.count("pause");
    scheduler.runUntil(scheduler.getTime() + millis);
  }

  /** Returns this process's access to {@code disk}, with the production formats. */
  Storage connect(ObjectStore disk) {
    Storage storage = Storages.open(new Connection(disk), this);
    return new Storage(
        storage.objects(),
        storage.logs(),
        storage.documents(),
        tenant -> new SeededRunFormat(new ColumnarRunFormat(Runnable::run), scheduler.random));
  }

  @Override
  public String getSelf() {
    return name;
  }

  @Override
  public List<String> getMembers() {
    List<String> members = new ArrayList<>(listLiveNames());
    members.removeAll(heartbeats.selectSlowMembers(members));
    return members;
  }

  @Override
  public List<String> getSlowMembers() {
    return heartbeats.selectSlowMembers(listLiveNames());
  }

  private List<String> listLiveNames() {
    long now = scheduler.getTime();
    List<String> members = new ArrayList<>(List.of(name));
    for (SimulatedProcess peer : peers) {
      if (peer != this && now >= partitionedUntil && now >= peer.sessionExpiredUntil) {
        members.add(peer.name);
      }
    }
    return members.stream().sorted().toList();
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public long millis() {
    return scheduler.getTime() + skewMillis;
  }

  private final class Connection implements ObjectStore {
    private final ObjectStore disk;

    Connection(ObjectStore disk) {
      this.disk = disk;
    }

    @Override
    public boolean create(String object, byte[] content) throws IOException {
      injectFault();
      maybeDelayCreate(object);
      Task create = () -> scheduler.scenario.bug().wrapCreate(disk, object, content);
      if (scheduler.injectsFaults() && scheduler.drawBoolean(scheduler.scenario.faultRate())) {
        scheduler.count("unknown outcome");
        scheduler.schedule(scheduler.drawMillis(2), create);
        throw new IOException("the outcome of creating " + object + " is unknown");
      }
      boolean created = scheduler.scenario.bug().wrapCreate(disk, object, content);
      injectFault();
      return created;
    }

    @Override
    public void replace(String object, byte[] content) throws IOException {
      injectFault();
      if (object.startsWith(PartExchange.DIRECTORY)) {
        scheduler.count("seal message");
        if (scheduler.injectsFaults() && scheduler.drawBoolean(0.05)) {
          scheduler.count("repeated seal message");
          scheduler.schedule(scheduler.drawMillis(6), () -> disk.replace(object, content));
        }
      }
      disk.replace(object, content);
    }

    @Override
    public byte[] read(String object) throws IOException {
      injectFault();
      return disk.read(object);
    }

    @Override
    public List<Entry> list(String directory) throws IOException {
      injectFault();
      return disk.list(directory);
    }

    @Override
    public void delete(String object) throws IOException {
      injectFault();
      disk.delete(object);
    }
  }
}
