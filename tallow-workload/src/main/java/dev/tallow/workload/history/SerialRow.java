package dev.tallow.workload.history;

import com.google.common.collect.Sets;
import dev.tallow.workload.Cut;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row with one request in flight at a time, read back before and after each.
 *
 * <p>The reads give the exact state after every prefix of the commit order, server-assigned
 * timestamps and the effects of flush and compaction timing included, so no model of HBase is
 * needed. A request with an unknown outcome may be applied arbitrarily late, so the row takes no
 * further request until a read shows its effect.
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

  /** A space inside a value is not followed by the name, timestamp and equals sign of a cell. */
  private static final Pattern CELL_SEPARATOR = Pattern.compile(" (?=\\w+:\\w+@\\d+=)");

  private final List<Step> steps =
      new ArrayList<>(
          List.of(
              new Step(
                  new Request(
                      "initial state", Long.MIN_VALUE, Long.MIN_VALUE, Outcome.ACKNOWLEDGED),
                  "",
                  Set.of())));
  private @Nullable Request unobservedRequest;
  private Predicate<String> unobservedSettles = cell -> false;
  private long lastReadTime = Long.MIN_VALUE;

  /** Returns whether the effect of the last request is still to be observed. */
  synchronized boolean isUnresolved() {
    return unobservedRequest != null;
  }

  /**
   * Records a request that has ended.
   *
   * @param settles whether, once it is applied, a copy must agree with the source about a cell
   */
  synchronized void recordRequest(Request request, Predicate<String> settles) {
    if (unobservedRequest != null) {
      throw new IllegalStateException(
          "request " + request + " follows the unobserved " + unobservedRequest);
    }
    if (request.outcome() != Outcome.FAILED) {
      unobservedRequest = request;
      unobservedSettles = settles;
    }
  }

  /** Records a read of the source that began at {@code beginTime}, after the last request ended. */
  synchronized void recordRead(String state, long beginTime) {
    Step previous = steps.get(steps.size() - 1);
    boolean changed = !state.equals(previous.state());
    if (unobservedRequest == null) {
      if (changed) {
        // A flush or compaction can change the visible versions. Either answer is then valid.
        steps.add(
            new Step(
                new Request("change without a write", lastReadTime, beginTime, Outcome.UNKNOWN),
                state,
                Set.copyOf(
                    Sets.union(
                        previous.unstableChanges(),
                        findColumnDifferences(previous.state(), state)))));
      }
    } else if (changed || unobservedRequest.outcome() == Outcome.ACKNOWLEDGED) {
      Set<Set<String>> unsettled =
          previous.unstableChanges().stream()
              .map(cells -> Set.copyOf(Sets.filter(cells, cell -> !unobservedSettles.test(cell))))
              .filter(cells -> !cells.isEmpty())
              .collect(Collectors.toSet());
      steps.add(new Step(unobservedRequest, state, unsettled));
      unobservedRequest = null;
    }
    lastReadTime = beginTime;
  }

  @Override
  public synchronized Optional<String> findViolation(String state, Cut cut) {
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
    StringBuilder text =
        new StringBuilder(
            "has {"
                + state
                + "}, which is "
                + locateState(state, first)
                + "; expected the state after a step from "
                + first
                + " to "
                + last
                + ":");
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
    return Optional.of(text.toString());
  }

  private static Set<Set<String>> findColumnDifferences(String left, String right) {
    return Set.copyOf(
        Sets.symmetricDifference(splitCells(left), splitCells(right)).stream()
            .collect(
                Collectors.groupingBy(
                    cell -> cell.substring(0, cell.indexOf('@') + 1), Collectors.toSet()))
            .values());
  }

  private static Set<String> splitCells(String state) {
    return CELL_SEPARATOR
        .splitAsStream(state)
        .filter(cell -> !cell.isEmpty())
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
