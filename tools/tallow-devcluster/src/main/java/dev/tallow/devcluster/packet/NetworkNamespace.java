package dev.tallow.devcluster.packet;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.jna.LastErrorException;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A new network namespace, held by one thread. It has no name, so the kernel removes it with the
 * last process that uses it.
 */
public final class NetworkNamespace {
  private static final int CLONE_NEWNET = 0x40000000;

  private final Executor thread =
      Executors.newSingleThreadExecutor(new ThreadFactoryBuilder().setDaemon(true).build());

  public NetworkNamespace() throws IOException, InterruptedException {
    callInside(
        () -> {
          try {
            return Libc.unshare(CLONE_NEWNET);
          } catch (LastErrorException | UnsatisfiedLinkError e) {
            throw new IOException(
                "cannot create a network namespace: %s; run this on Linux, as root or under 'unshare --map-root-user'"
                    .formatted(e.getMessage()),
                e);
          }
        });
  }

  /** The devices and processes that {@code action} creates belong to the namespace. */
  public <T> T callInside(Callable<T> action) throws IOException, InterruptedException {
    return IoFutures.getResultInterruptibly(IoFutures.call(action, thread));
  }
}
