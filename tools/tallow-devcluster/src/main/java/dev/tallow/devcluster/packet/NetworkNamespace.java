package dev.tallow.devcluster.packet;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.jna.LastErrorException;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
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

  /** Refuses a process in the host's namespace, where devices and routes would affect others. */
  public static void requirePrivate() {
    try {
      List<String> names =
          NetworkInterface.networkInterfaces().map(NetworkInterface::getName).toList();
      if (!names.equals(List.of("lo"))) {
        throw new ConfigException(
            "a link of packets needs a network namespace of its own, and this one has the devices %s; run 'unshare --map-root-user --net', then 'ip link set lo up', then all commands for this cluster in that shell"
                .formatted(names));
      }
    } catch (SocketException e) {
      throw new ConfigException(
          "cannot list the network devices (%s); run 'ip link set lo up'"
              .formatted(e.getMessage()));
    }
  }

  /** The devices and processes that {@code action} creates belong to the namespace. */
  public <T> T callInside(Callable<T> action) throws IOException, InterruptedException {
    return IoFutures.getResultInterruptibly(IoFutures.call(action, thread));
  }
}
