package dev.tallow.workload.history;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tallow.workload.Cut;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row with one request in flight at a time, read back before and after each.
 *
 * <p>The reads give the exact state after every prefix of the commit order, server-assigned
 * timestamps and the effects of flush and compaction timing included, so no model of HBase is
 * needed to predict a state. A request with an unknown outcome may be applied arbitrarily late, so
 * the row takes no further request until a read shows its effect.
 */
final class SerialRow implements RowRecord {
  private static final int CONTEXT_STEP_COUNT = 6;

  /**
   * A state of the row.
   *
   * @param unstableChanges each set of cells of one column that, by this step, had appeared or
   *     vanished at the source without a write, and that no delete has settled since; a copy may
   *     differ by a whole set
   */
  private record Step(Request request, String state, Set<Set<String>> unstableChanges) {
    boolean matches(String copyState) {
      return state.equals(copyState)
          || (!unstableChanges.isEmpty()
              && unstableChanges.containsAll(findColumnDifferences(state, copyState)));
    }
  }

  private final List<Step> steps =
      new ArrayList<>(
          List.of(
              new Step(
                  new Request(
                      "initial state", Long.MIN_VALUE, Long.MIN_VALUE, Outcome.ACKNOWLEDGED),
                  "",
                  Set.of())));
  private final SourceChangeClassifier classifier = new SourceChangeClassifier();
  private final List<SourceChange> sourceChanges = new ArrayList<>();
  private @Nullable String sourceViolation;
  private @Nullable Request unobservedRequest;
  private @Nullable Request lastRejectedRequest;
  private RequestEffect unobservedEffect = RequestEffect.NONE;
  private long lastReadTime = Long.MIN_VALUE;

  /** Returns whether the effect of the last request is still to be observed. */
  synchronized boolean isUnresolved() {
    return unobservedRequest != null;
  }

  /** Records a request that has ended. */
  synchronized void recordRequest(Request request, RequestEffect effect) {
    if (unobservedRequest != null) {
      throw new IllegalStateException(
          "request " + request + " follows the unobserved " + unobservedRequest);
    }
    if (request.outcome() != Outcome.FAILED) {
      unobservedRequest = request;
      unobservedEffect = effect;
    } else {
      lastRejectedRequest = request;
    }
  }

  /** Records a read of the source that began at {@code beginTime}, after the last request ended. */
  synchronized void recordRead(String state, long beginTime) {
    Step previous = steps.get(steps.size() - 1);
    boolean changed = !state.equals(previous.state());
    if (unobservedRequest == null) {
      if (changed) {
        // A flush or compaction can change the visible versions. Either answer is then valid.
        addStep(
            new Request("change without a write", lastReadTime, beginTime, Outcome.UNKNOWN),
            RequestEffect.NONE,
            state);
      }
    } else if (changed || unobservedRequest.outcome() == Outcome.ACKNOWLEDGED) {
      addStep(unobservedRequest, unobservedEffect, state);
      unobservedRequest = null;
    }
    lastReadTime = beginTime;
  }

  /** Lists one element for each cell that appeared or vanished without a write. */
  synchronized List<SourceChange> listSourceChanges() {
    return List.copyOf(sourceChanges);
  }

  private void addStep(Request request, RequestEffect effect, String state) {
    Step previous = steps.get(steps.size() - 1);
    SetMultimap<String, String> before = CellText.groupByColumn(previous.state());
    SetMultimap<String, String> after = CellText.groupByColumn(state);
    Set<Set<String>> unstableChanges = new HashSet<>();
    for (Set<String> cells : previous.unstableChanges()) {
      unstableChanges.add(Set.copyOf(Sets.filter(cells, cell -> !effect.settles().test(cell))));
    }
    List<String> writtenCells = new ArrayList<>();
    for (String column : Sets.union(before.keySet(), after.keySet())) {
      if (effect.writesColumn(column)) {
        writtenCells.addAll(Sets.difference(after.get(column), before.get(column)));
        continue;
      }
      Map<String, SourceChange> changes =
          classifier.classifyChanges(column, before.get(column), after.get(column));
      sourceChanges.addAll(changes.values());
      unstableChanges.add(Set.copyOf(changes.keySet()));
      if (sourceViolation == null && changes.containsValue(SourceChange.UNEXPLAINED)) {
        sourceViolation =
            "changed at the source in a way that no flush or compaction explains: %s, by %s -> {%s}; last rejected request: %s; after:%s"
                .formatted(
                    changes,
                    request,
                    state,
                    lastRejectedRequest,
                    formatSteps(steps.size() - 1, steps.size() - 1));
      }
    }
    classifier.recordWrite(effect, writtenCells);
    unstableChanges.remove(Set.<String>of());
    steps.add(new Step(request, state, Set.copyOf(unstableChanges)));
  }

  @Override
  public synchronized Optional<String> findViolation(String state, Cut cut) {
    if (sourceViolation != null) {
      return Optional.of(sourceViolation);
    }
    int first = 0;
    int last = 0;
    for (int index = 0;
        index < steps.size() && cut.permits(steps.get(index).request().beginTime());
        index++) {
      last = index;
      if (cut.requires(steps.get(index).request().getAcknowledgedTime())) {
        first = index;
      }
    }
    if (steps.subList(first, last + 1).stream().anyMatch(step -> step.matches(state))) {
      return Optional.empty();
    }
    return Optional.of(
        "has {"
            + state
            + "}, which is "
            + locateState(state, first)
            + "; expected the state after a step from "
            + first
            + " to "
            + last
            + ":"
            + formatSteps(first, last));
  }

  private String formatSteps(int first, int last) {
    StringBuilder text = new StringBuilder();
    for (int index = Math.max(0, first - CONTEXT_STEP_COUNT);
        index <= Math.min(last, first + CONTEXT_STEP_COUNT);
        index++) {
      text.append(
          "\n  step "
              + index
              + " "
              + steps.get(index).request()
              + " -> {"
              + steps.get(index).state()
              + "}");
    }
    return text.toString();
  }

  private static Set<Set<String>> findColumnDifferences(String left, String right) {
    SetMultimap<String, String> leftCells = CellText.groupByColumn(left);
    SetMultimap<String, String> rightCells = CellText.groupByColumn(right);
    return Sets.union(leftCells.keySet(), rightCells.keySet()).stream()
        .map(
            column ->
                Set.copyOf(Sets.symmetricDifference(leftCells.get(column), rightCells.get(column))))
        .filter(cells -> !cells.isEmpty())
        .collect(Collectors.toSet());
  }

  private String locateState(String state, int firstValidIndex) {
    return IntStream.range(0, steps.size())
        .filter(index -> steps.get(index).state().equals(state))
        .boxed()
        .min(Comparator.comparingInt(index -> Math.abs(index - firstValidIndex)))
        .map(index -> "the state after step " + index + " " + steps.get(index).request())
        .orElse("a state that the source never showed");
  }
}
