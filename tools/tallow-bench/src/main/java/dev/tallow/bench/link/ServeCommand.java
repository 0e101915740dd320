package dev.tallow.bench.link;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.link.LinkListener;
import dev.tallow.rpc.link.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench link serve}: a server's transport, which checks and discards each part. */
@Command(name = "serve", description = "Run one receiving end on this host.")
final class ServeCommand implements Callable<Integer> {
  @Mixin EndOptions end;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Plain TCP flows use the next port.")
  String listen;

  @Option(
      names = "--seconds",
      paramLabel = "SECONDS",
      description = "Time until it exits (default 600).")
  int seconds = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings = end.buildSettings(Map.of("link.listen", listen));
    try (TaskRunner tasks = new TaskRunner();
        LinkListener listener = new LinkListener(() -> settings, InstantSource.system(), tasks);
        ServerSocket plain = new ServerSocket()) {
      for (Lane lane : Lane.values()) {
        listener.register(lane.name(), lane, ServeCommand::checkPart);
      }
      int port = listener.start();
      plain.bind(
          new InetSocketAddress(HostAndPort.fromString(listen).getHost(), port + 1),
          PlainTcp.MAX_FLOW_COUNT);
      Executor executor = tasks.newExecutor("plain", PlainTcp.MAX_FLOW_COUNT + 1);
      IoFutures.run(() -> PlainTcp.acceptFlows(plain, executor), executor);
      System.out.println("Listening on " + listen);
      TimeUnit.SECONDS.sleep(seconds);
    }
    return 0;
  }

  private static byte[] checkPart(Request request) {
    if (Checksums.compute(request.payload()) != Longs.fromByteArray(request.header())) {
      throw new RefusedException(
          "a part of " + request.payload().length + " bytes does not match its checksum");
    }
    return Cell.EMPTY;
  }
}
