package dev.tallow.tests.harness;

import com.google.common.reflect.Reflection;
import dev.tallow.common.store.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays object stores like a remote HDFS. The system property {@code call.millis} is the cost of
 * one round trip, and {@code stream.mbps} the rate of one read or write. {@code node.mbps} limits
 * the sum of the writes through one wrapper.
 */
public final class SlowStorage {
  /** Four NameNode calls, and the set-up and acknowledgement of a three-node pipeline. */
  private static final int CREATE_ROUND_TRIP_COUNT = 10;

  private static final int READ_ROUND_TRIP_COUNT = 3;

  private final int callMillis = Integer.getInteger("call.millis", 0);
  private final int streamMbps = Integer.getInteger("stream.mbps", Integer.MAX_VALUE);
  private final int nodeMbps = Integer.getInteger("node.mbps", Integer.MAX_VALUE);
  private volatile boolean enabled;

  /** A benchmark's set-up and verification run without delays. */
  public void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  public ObjectStore wrapStore(ObjectStore store) {
    AtomicLong idleNanos = new AtomicLong(System.nanoTime());
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (arguments != null && arguments.length > 1 && arguments[1] instanceof byte[] content) {
            long writeNanos = enabled ? content.length * 8000L / nodeMbps : 0;
            long endNanos =
                idleNanos.updateAndGet(idle -> Math.max(idle, System.nanoTime()) + writeNanos);
            delayCall(CREATE_ROUND_TRIP_COUNT, content.length);
            sleepUntil(endNanos);
            return invoke(store, method, arguments);
          }
          Object result = invoke(store, method, arguments);
          if (result instanceof byte[] content) {
            delayCall(READ_ROUND_TRIP_COUNT, content.length);
          } else {
            delayCall(1, 0);
          }
          return result;
        });
  }

  private static Object invoke(ObjectStore store, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(store, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  public void delayCall(int roundTripCount, long byteCount) {
    sleepUntil(
        System.nanoTime()
            + 1_000_000L * callMillis * roundTripCount
            + byteCount * 8000 / streamMbps);
  }

  private void sleepUntil(long deadline) {
    while (enabled && deadline - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(deadline - System.nanoTime());
    }
  }
}
