package dev.tallow.source.sequence;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.PartReservation;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive segments of one tenant whose slices all agents encode at once. The owner reads only
 * the slices' metadata: it plans, reserves quota, and takes the segments in order. Nothing here is
 * durable, and no method waits for a task. Not thread-safe.
 *
 * <pre>
 * WAITING  -> RUNNING   an agent's window has room, and quota is reserved
 * RUNNING  -> STORED    the agent reports its parts
 * RUNNING  -> WAITING   the agent is overloaded
 * RUNNING  -> RETRYING  another agent fails, leaves or times out
 * RETRYING -> RUNNING   on the owner
 * RUNNING  -> FAILED    the owner fails, or the reservation is invalid or too small
 * WAITING, RETRYING -> FAILED  there is no quota, and no running task that could return some
 * </pre>
 *
 * <p>The job is cancelled when its first segment has a failed task or no longer follows the queue.
 * It then starts no task, and deletes the parts of all.
 */
final class SealJob {
  /** The size of a selection is an estimate, and its cells may be incompressible. */
  private static final int RESERVED_PARTS_PER_TASK = 2;

  private final TenantId tenant;
  private final long partEpoch;
  private final TenantSpool queue;
  private final PartExchange exchange;
  private final CapBudget budget;
  private final Deque<PlannedSegment> segments = new ArrayDeque<>();
  private long plannedTo;
  private boolean cancelled;

  /** The stored cells of the slices in a segment that ends at {@code to}. */
  record EncodedSegment(long to, List<ObjectRef> parts) {}

  private record PlannedSegment(long from, long to, List<Assignment> assignments) {}

  private enum State {
    WAITING,
    RUNNING,
    RETRYING,
    STORED,
    FAILED
  }

  private record Execution(
      String agent, PartTask task, CompletableFuture<PartTask.Result> result) {}

  private static final class Assignment {
    final CellSelection cells;
    State state = State.WAITING;
    @Nullable Execution execution;
    List<ObjectRef> parts = List.of();

    Assignment(CellSelection cells) {
      this.cells = cells;
    }
  }

  /** Starts a job at the end of {@code state}, which must have a tenant. */
  SealJob(TenantSpool queue, SpoolState state, PartExchange exchange, CapBudget budget) {
    this.tenant = Objects.requireNonNull(state.tenant());
    this.partEpoch = state.partEpoch();
    this.plannedTo = state.sealedTo();
    this.queue = queue;
    this.exchange = exchange;
    this.budget = budget;
  }

  /**
   * Plans segments up to {@code limit} or the next loss or drop, as far as agents can start them.
   */
  void planSegments(Timeline timeline, long limit, long taskBytes) {
    while (!cancelled
        && listAssignments().size() < getLookaheadCount()
        && timeline.estimateRawBytes(plannedTo, limit) >= taskBytes) {
      SealPlan plan =
          SealPlan.of(
              timeline, plannedTo, limit, SealPlan.PARTS_PER_SEGMENT * budget.getMaxObjectBytes());
      if (plan.gap() != null || plan.dropsNamespace()) {
        return;
      }
      List<Assignment> assignments =
          CellSelection.divideRange(timeline, plannedTo, plan.to(), taskBytes).stream()
              .map(Assignment::new)
              .toList();
      segments.add(new PlannedSegment(plannedTo, plan.to(), assignments));
      plannedTo = plan.to();
    }
  }

  /** Takes the results of ended tasks, and cancels the job if its first segment is unusable. */
  void collectResults(SpoolState state, Timeline timeline, long limit) throws IOException {
    recordResults();
    PlannedSegment first = segments.peek();
    if (cancelled || (first != null && !canAppend(first, state, timeline, limit))) {
      cancel();
    }
  }

  private boolean canAppend(
      PlannedSegment segment, SpoolState state, Timeline timeline, long limit) {
    return tenant.equals(state.tenant())
        && partEpoch == state.partEpoch()
        && segment.from() == state.sealedTo()
        && !state.isDiscarding()
        && segment.assignments().stream().noneMatch(assignment -> assignment.state == State.FAILED)
        && segment.to() <= limit
        && SealPlan.isIntact(timeline, segment.from(), segment.to());
  }

  private void recordResults() {
    for (Assignment assignment : listAssignments()) {
      Execution execution = assignment.execution;
      if (execution != null && execution.result().isDone()) {
        recordResult(assignment, execution);
      }
    }
  }

  private void recordResult(Assignment assignment, Execution execution) {
    PartTask.Result result = execution.result().join();
    if (result.outcome() == PartTask.Outcome.FAILED) {
      queue.getReservations().abandonParts(execution.task().reservation());
    } else {
      queue.getReservations().adoptParts(execution.task().reservation(), result.parts());
    }
    assignment.execution = null;
    assignment.parts = result.parts();
    assignment.state =
        switch (result.outcome()) {
          case STORED -> State.STORED;
          case OVERLOADED -> State.WAITING;
          case REFUSED -> State.FAILED;
          case FAILED ->
              execution.agent().equals(exchange.getSelf()) ? State.FAILED : State.RETRYING;
        };
  }

  /** Running tasks keep their reservations, so repeat this call until {@link #isFinished}. */
  void cancel() throws IOException {
    recordResults();
    cancelled = true;
    List<ObjectRef> parts = listParts(listAssignments());
    listAssignments().forEach(assignment -> assignment.parts = List.of());
    if (listBusyAgents().isEmpty()) {
      segments.clear();
    }
    if (!parts.isEmpty()) {
      queue.deleteParts(parts);
    }
  }

  /** Starts the oldest waiting tasks. */
  void startTasks() throws IOException {
    if (cancelled || segments.isEmpty()) {
      return;
    }
    Multiset<String> busyAgents = listBusyAgents();
    int startableCount = Math.max(getLookaheadCount(), segments.element().assignments().size());
    for (Assignment assignment : Iterables.limit(listAssignments(), startableCount)) {
      if (assignment.state == State.RUNNING || assignment.state == State.STORED) {
        continue;
      }
      Optional<String> agent =
          assignment.state == State.RETRYING
              ? Optional.of(exchange.getSelf())
              : exchange.selectAgent(busyAgents);
      if (assignment.state == State.FAILED
          || agent.isEmpty()
          || busyAgents.size() >= getMaxRunningCount()) {
        return;
      }
      if (!tryStartTask(assignment, agent.get())) {
        if (busyAgents.isEmpty()) {
          assignment.state = State.FAILED;
        }
        return;
      }
      busyAgents.add(agent.get());
    }
  }

  private boolean tryStartTask(Assignment assignment, String agent) throws IOException {
    PartReservation reservation =
        new PartReservation(
            exchange.newTaskId(), tenant, partEpoch, assignment.cells.from(), getReservedBytes());
    if (!queue.getReservations().tryReserve(reservation)) {
      return false;
    }
    PartTask task = new PartTask(reservation, assignment.cells, budget.getMaxObjectBytes());
    assignment.execution = new Execution(agent, task, exchange.submitTask(agent, task));
    assignment.state = State.RUNNING;
    return true;
  }

  /** Removes the first segment if it is stored. The caller appends or deletes its parts. */
  Optional<EncodedSegment> pollSegment() {
    PlannedSegment first = segments.peek();
    if (cancelled
        || first == null
        || first.assignments().stream().anyMatch(assignment -> assignment.state != State.STORED)) {
      return Optional.empty();
    }
    segments.remove();
    return Optional.of(new EncodedSegment(first.to(), listParts(first.assignments())));
  }

  /** Whether the job has no segment, task or part left. */
  boolean isFinished() {
    return segments.isEmpty();
  }

  private long getReservedBytes() {
    return RESERVED_PARTS_PER_TASK * budget.getMaxObjectBytes();
  }

  /** Tasks can outlive their quota, through an eviction or the death of the owner. */
  private int getMaxRunningCount() {
    return (int) (budget.getInFlightBytes() / getReservedBytes());
  }

  /** Twice the windows, so that one slow task does not leave the other agents idle. */
  private int getLookaheadCount() {
    return Math.min(getMaxRunningCount(), 2 * exchange.getTotalWindowSize());
  }

  private List<Assignment> listAssignments() {
    return segments.stream().flatMap(segment -> segment.assignments().stream()).toList();
  }

  private Multiset<String> listBusyAgents() {
    Multiset<String> agents = HashMultiset.create();
    for (Assignment assignment : listAssignments()) {
      if (assignment.execution != null) {
        agents.add(assignment.execution.agent());
      }
    }
    return agents;
  }

  private static List<ObjectRef> listParts(List<Assignment> assignments) {
    return assignments.stream().flatMap(assignment -> assignment.parts.stream()).toList();
  }
}
