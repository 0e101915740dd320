package dev.tallow.plugin;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.slf4j.LoggerFactory;

/**
 * Replaces a region's counter of writes, to observe those of {@code processRowsWithLocks}. If the
 * processor leaves its WAL edit empty, that method calls no write hook, but it counts the mutations
 * before it applies them.
 */
public final class ProcessorWriteCounter extends LongAdder {
  private static final long serialVersionUID = 1L;

  /** Bounds the cost of a batch, whose stack has no processor. */
  private static final int MAX_COUNTER_DEPTH = 3;

  private final transient Map<String, Listener> listeners = new ConcurrentSkipListMap<>();

  /** Runs on the thread of a processor that has mutations, and refuses them by throwing. */
  public interface Listener {
    void beginWrite() throws IOException;
  }

  private ProcessorWriteCounter() {}

  /** Must precede the opening of {@code region}. Replaces the earlier listener of {@code owner}. */
  public static void addListener(HRegion region, Class<?> owner, Listener listener) {
    try {
      Field field = PrivateField.REGION_WRITE_COUNT.getField();
      if (!(field.get(region) instanceof ProcessorWriteCounter)) {
        field.set(region, new ProcessorWriteCounter());
      }
      ((ProcessorWriteCounter) field.get(region)).listeners.put(owner.getName(), listener);
    } catch (ReflectiveOperationException | RuntimeException e) {
      LoggerFactory.getLogger(ProcessorWriteCounter.class)
          .error("Tallow cannot observe the row processors of {}", region, e);
    }
  }

  @Override
  public void add(long mutationCount) {
    if (StackWalker.getInstance()
        .walk(
            frames ->
                frames.limit(MAX_COUNTER_DEPTH).anyMatch(ProcessorWriteCounter::isProcessor))) {
      try {
        for (Listener listener : listeners.values()) {
          listener.beginWrite();
        }
      } catch (IOException e) {
        // The caller declares this exception, and releases its locks.
        throwUndeclared(e);
      }
    }
    super.add(mutationCount);
  }

  @SuppressWarnings("unchecked")
  private static <E extends Exception> void throwUndeclared(Exception failure) throws E {
    throw (E) failure;
  }

  /** Whether the innermost operation of a region on this thread is a row processor's. */
  public static boolean isClosingProcessor() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().equals(HRegion.class.getName()))
                    .filter(frame -> !frame.getMethodName().equals("closeRegionOperation"))
                    .limit(1)
                    .anyMatch(ProcessorWriteCounter::isProcessor));
  }

  private static boolean isProcessor(StackWalker.StackFrame frame) {
    return frame.getMethodName().equals("processRowsWithLocks");
  }
}
