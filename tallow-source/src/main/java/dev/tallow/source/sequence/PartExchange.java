package dev.tallow.source.sequence;

import com.google.common.collect.Multiset;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Mailbox;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Backoff;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this agent's {@link PartTask}s to other agents, and answers theirs. Thread-safe. */
public final class PartExchange {
  public static final String DIRECTORY = "sealing";

  private static final Logger LOG = LoggerFactory.getLogger(PartExchange.class);
  private static final Backoff FAILURE_BACKOFF =
      new Backoff(Duration.ofSeconds(5), Duration.ofMinutes(10));
  private static final Duration OVERLOAD_DELAY = Duration.ofMillis(500);

  /** A task is repeated well before its tenant counts as stalled. */
  private static final int TIMEOUTS_PER_STALL = 3;

  private final Mailbox<Message> mailbox;
  private final PartWorker worker;
  private final Supplier<Settings> settings;
  private final Ownership ownership;
  private final InstantSource clock;
  private final Executor senders;
  private final Map<String, Call> calls = new ConcurrentSkipListMap<>();
  private final Map<String, Suspension> suspensions = new ConcurrentHashMap<>();
  private final AtomicLong taskCount = new AtomicLong();
  private volatile Consumer<String> resultListener = tenant -> {};

  /** Has either a task or a result. */
  record Message(String sender, @Nullable PartTask task, PartTask.@Nullable Result result) {}

  private record Call(
      String agent, PartTask task, long startTime, CompletableFuture<PartTask.Result> result) {}

  /** An agent gets no task before {@code endTime}. */
  private record Suspension(int failureCount, long endTime) {
    static final Suspension NONE = new Suspension(0, 0);

    /** The results during a suspension have its cause, so one restart counts as one failure. */
    Suspension applyOutcome(PartTask.Outcome outcome, long now) {
      if (now < endTime) {
        return this;
      }
      return switch (outcome) {
        case STORED, REFUSED -> NONE;
        case OVERLOADED -> new Suspension(failureCount, now + OVERLOAD_DELAY.toMillis());
        case FAILED ->
            new Suspension(
                failureCount + 1, now + FAILURE_BACKOFF.getDelay(failureCount + 1).toMillis());
      };
    }
  }

  PartExchange(
      Storage storage,
      PartWorker worker,
      Supplier<Settings> settings,
      Ownership ownership,
      InstantSource clock,
      Executor senders) {
    this.mailbox = new Mailbox<>(storage, DIRECTORY, Message.class, ownership, clock);
    this.worker = worker;
    this.settings = settings;
    this.ownership = ownership;
    this.clock = clock;
    this.senders = senders;
  }

  /**
   * Sets the wake-ups, which must not block.
   *
   * @param messageListener runs when {@link #runOnce} has work
   * @param resultListener receives a tenant for which {@link Sequencer#runOnce} has work
   */
  public void subscribe(Runnable messageListener, Consumer<String> resultListener) {
    mailbox.subscribe(messageListener);
    this.resultListener = resultListener;
  }

  /** Receives messages, and fails the tasks of agents that are gone or too slow. */
  public void runOnce() throws IOException {
    try {
      mailbox.receiveMessages(this::handleMessage);
    } finally {
      expireCalls();
    }
  }

  public void deleteAbandonedMessages() throws IOException {
    mailbox.deleteAbandonedInboxes();
  }

  private void expireCalls() {
    long timeoutMillis =
        settings.get().get(CaptureSettings.STALL_TIMEOUT).toMillis() / TIMEOUTS_PER_STALL;
    for (Call call : calls.values()) {
      long elapsedMillis = Math.abs(clock.millis() - call.startTime());
      if (elapsedMillis > timeoutMillis || !ownership.getMembers().contains(call.agent())) {
        LOG.warn(
            "agent {} has not encoded parts of tenant {} after {} ms, so this agent encodes them",
            call.agent(),
            call.task().reservation().tenant(),
            elapsedMillis);
        completeCall(call.task().createEmptyResult(PartTask.Outcome.FAILED));
      }
    }
  }

  String getSelf() {
    return ownership.getSelf();
  }

  /** Returns how many tasks of one tenant keep all agents busy. */
  int getTotalWindowSize() {
    return ownership.getMembers().size() * worker.getWindowSize();
  }

  /** The ids of one process ascend, so a recipient starts its tasks in order. */
  String newTaskId() {
    return "%010x-%08x-%s"
        .formatted(taskCount.incrementAndGet(), getSelf().hashCode(), UUID.randomUUID());
  }

  /**
   * Selects the agent that runs the fewest of a tenant's tasks, so that a faster agent gets more.
   * Returns empty if every window is full.
   */
  Optional<String> selectAgent(Multiset<String> busyAgents) {
    List<String> agents = new ArrayList<>(ownership.getMembers());
    Collections.rotate(agents, (int) (taskCount.get() % agents.size()));
    long now = clock.millis();
    return agents.stream()
        .filter(agent -> suspensions.getOrDefault(agent, Suspension.NONE).endTime() <= now)
        .filter(agent -> busyAgents.count(agent) < worker.getWindowSize())
        .min(Comparator.comparingInt(busyAgents::count));
  }

  /** The returned future never fails. */
  CompletableFuture<PartTask.Result> submitTask(String agent, PartTask task) {
    CompletableFuture<PartTask.Result> result;
    if (agent.equals(getSelf())) {
      result = worker.submitTask(task);
    } else {
      result = new CompletableFuture<>();
      calls.put(task.getId(), new Call(agent, task, clock.millis(), result));
      sendMessage(agent, task, new Message(getSelf(), task, null));
    }
    result.thenRun(() -> resultListener.accept(task.reservation().tenant().name()));
    return result;
  }

  private void sendMessage(String agent, PartTask task, Message message) {
    senders.execute(
        () -> {
          try {
            mailbox.sendMessage(agent, task.getId(), message);
          } catch (IOException e) {
            LOG.warn("cannot send a message to agent {}: {}", agent, e.toString());
            completeCall(task.createEmptyResult(PartTask.Outcome.FAILED));
          }
        });
  }

  private void handleMessage(Message message) {
    PartTask task = message.task();
    if (task != null) {
      Consumer<PartTask.Result> reply =
          result -> sendMessage(message.sender(), task, new Message(getSelf(), null, result));
      if (worker.isOverloaded()) {
        reply.accept(task.createEmptyResult(PartTask.Outcome.OVERLOADED));
      } else {
        worker.submitTask(task).thenAccept(reply);
      }
    } else if (message.result() != null) {
      completeCall(message.result());
    }
  }

  /** Ignores a result that nothing awaits: it may be a repetition, whose parts are committed. */
  private void completeCall(PartTask.Result result) {
    Call call = calls.remove(result.taskId());
    if (call == null) {
      return;
    }
    suspensions.put(
        call.agent(),
        suspensions
            .getOrDefault(call.agent(), Suspension.NONE)
            .applyOutcome(result.outcome(), clock.millis()));
    call.result().complete(result);
  }
}
