package dev.tallow.workload.history;

import dev.tallow.workload.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A one-cell row that all writers change concurrently.
 *
 * <p>A state is valid if a permitted request produced it and no required request was committed
 * after that one. Real-time order shows that for puts; increments also return their position in the
 * commit order.
 */
final class ContendedRow implements RowRecord {
  /**
   * @param state the row after the request, or null if the client did not learn it
   * @param position the request's position in the commit order, or 0 if the client did not learn it
   */
  private record Write(Request request, @Nullable String state, long position) {}

  private final List<Write> writes = new ArrayList<>();

  synchronized void recordWrite(Request request, @Nullable String state, long position) {
    if (request.outcome() != Outcome.FAILED) {
      writes.add(new Write(request, state, position));
    }
  }

  @Override
  public synchronized Optional<String> findViolation(String state, Cut cut) {
    List<Write> required =
        writes.stream()
            .filter(write -> cut.requires(write.request().getAcknowledgedTime()))
            .toList();
    long requiredBeginTime =
        required.stream()
            .mapToLong(write -> write.request().beginTime())
            .max()
            .orElse(Long.MIN_VALUE);
    long requiredPosition = required.stream().mapToLong(Write::position).max().orElse(0);
    List<Write> producers = writes.stream().filter(write -> state.equals(write.state())).toList();
    boolean valid;
    if (state.isEmpty()) {
      valid = required.isEmpty();
    } else if (producers.isEmpty()) {
      valid = isUnacknowledgedIncrement(state, requiredPosition, cut);
    } else {
      valid =
          producers.stream()
              .anyMatch(
                  write ->
                      cut.permits(write.request().beginTime())
                          && write.request().getAcknowledgedTime() >= requiredBeginTime
                          && write.position() >= requiredPosition);
    }
    return valid
        ? Optional.empty()
        : Optional.of(
            "has {"
                + state
                + "}, written by "
                + producers
                + "; the last required write is "
                + (required.isEmpty() ? "none" : required.get(required.size() - 1)));
  }

  /**
   * Tests whether the state's count is one that only an increment without a response can have
   * produced.
   */
  private boolean isUnacknowledgedIncrement(String state, long requiredPosition, Cut cut) {
    byte[] value = Bytes.toBytesBinary(state.substring(state.indexOf('=') + 1));
    if (value.length != Long.BYTES) {
      return false;
    }
    long count = Bytes.toLong(value);
    List<Write> permitted =
        writes.stream().filter(write -> cut.permits(write.request().beginTime())).toList();
    return count > requiredPosition
        && count <= permitted.size()
        && permitted.stream().anyMatch(write -> write.state() == null)
        && writes.stream().noneMatch(write -> write.position() == count);
  }
}
