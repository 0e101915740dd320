package dev.tallow.bench.link;

import com.google.common.net.HostAndPort;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.link.LinkSender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** {@code tallow bench link send}: an agent's transport under a synthetic backlog, or plain TCP. */
@Command(name = "send", description = "Run one sending end on this host, and print its goodput.")
final class SendCommand implements Callable<Integer> {
  /** Time for the connections to all servers, unless {@code --start-at} is given. */
  private static final long CONNECT_MILLIS = 5000;

  @ParentCommand LinkCommand parent;
  @Mixin EndOptions end;
  @Mixin LoadOptions load;

  @Option(
      names = "--to",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The receiving ends.")
  List<String> servers;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Sending ends that run at the same time (default 1).")
  int agentCount = 1;

  @Option(
      names = "--agent-index",
      paramLabel = "I",
      description = "This end's index among them (default 0).")
  int agentIndex;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_MILLIS",
      description = "When the warm-up starts.")
  @Nullable Long startTime;

  @Option(
      names = "--plain-flows",
      paramLabel = "N",
      description = "Send N plain TCP flows instead, with the host's congestion control.")
  @Nullable Integer flowCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    load.validate();
    LoadOptions.requireRange("--agent-index", agentIndex, 0, agentCount - 1);
    try (TaskRunner tasks = new TaskRunner()) {
      if (flowCount != null) {
        double mbps = measurePlainTcp(flowCount, tasks);
        parent.common.print(Map.of("plain_tcp_mbps", mbps), "Plain TCP: " + mbps + " Mbps");
        return 0;
      }
      BacklogLoad.Result result = measureTransport(tasks);
      parent.common.print(
          result,
          "Goodput: %s Mbps, %d failed requests"
              .formatted(result.goodputMbps(), result.failedRequestCount()));
      return result.failedRequestCount() == 0 ? 0 : 1;
    }
  }

  private double measurePlainTcp(int count, TaskRunner tasks)
      throws IOException, InterruptedException {
    LoadOptions.requireRange("--plain-flows", count, 1, PlainTcp.MAX_FLOW_COUNT);
    Executor executor = tasks.newExecutor("plain", 2 * count);
    List<Callable<Long>> flows = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      HostAndPort server = HostAndPort.fromString(servers.get(index % servers.size()));
      if (!server.hasPort()) {
        throw new ConfigException("--to has the value '" + server + "'; expected HOST:PORT");
      }
      flows.add(
          () ->
              PlainTcp.sendFlow(
                  new InetSocketAddress(server.getHost(), server.getPort() + 1), load, executor));
    }
    waitForStart(0);
    return load.computeMbps(IoFutures.callAll(flows, executor).stream().reduce(0L, Long::sum));
  }

  private BacklogLoad.Result measureTransport(TaskRunner tasks)
      throws IOException, InterruptedException {
    Map<String, String> values = new HashMap<>(load.settings);
    values.putIfAbsent("link.bandwidth", load.linkMbps + "Mbps");
    values.put("link.servers", String.join(",", servers));
    Settings settings = end.buildSettings(values);
    Priorities priorities = new Priorities(() -> settings, InstantSource.system());
    try (LinkSender sender = new LinkSender(() -> settings, InstantSource.system(), priorities)) {
      long start = waitForStart(CONNECT_MILLIS);
      if (!sender.isUp()) {
        throw new IOException(
            "none of "
                + servers
                + " answered; start 'tallow bench link serve' there, with the same certificates");
      }
      BacklogLoad backlog = new BacklogLoad(sender, priorities, settings, load, load.trafficClass);
      Executor executor = tasks.newExecutor("load", 2);
      if (load.trafficClass.getLane() == Lane.FULL) {
        IoFutures.run(() -> backlog.sendFull(settings.get(FullSettings.SEND_BUFFER)), executor);
      } else if (load.trafficClass != TrafficClass.LIVE_LOG) {
        IoFutures.run(() -> backlog.sendBacklogs(agentIndex, agentCount), executor);
      }
      if (load.liveMbps == 0) {
        return backlog.measureGoodput(start, null);
      }
      LiveLoad live = new LiveLoad(backlog, priorities, load, start, agentIndex, agentCount);
      IoFutures.run(live::sendPasses, executor);
      return backlog.measureGoodput(start, live);
    }
  }

  private long waitForStart(long defaultMillis) throws InterruptedException {
    long start = Objects.requireNonNullElse(startTime, System.currentTimeMillis() + defaultMillis);
    TimeUnit.MILLISECONDS.sleep(start - System.currentTimeMillis());
    return start;
  }
}
