package dev.tallow.bench.link;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tallow.bench.BenchMain;
import dev.tallow.devcluster.LinkConditions;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.packet.NetworkNamespace;
import dev.tallow.devcluster.packet.PacketLink;
import dev.tallow.devcluster.packet.TunDevice;
import dev.tallow.rpc.link.Certificates;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The network namespaces of the remote site and of each host of the source, the packet link between
 * them, and their processes.
 */
final class LocalSites implements Closeable {
  private static final int FIRST_PORT = 7420;
  private static final Path PORT_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final List<NetworkNamespace> sources = new ArrayList<>();
  private final NetworkNamespace remote = new NetworkNamespace();
  private final List<TunDevice> sourceDevices = new ArrayList<>();
  private final TunDevice remoteDevice = remote.callInside(() -> new TunDevice(Site.REMOTE));
  private final PacketLink link;
  private final Path tlsDirectory = Files.createTempDirectory("tallow-link");
  private final List<Process> processes = new ArrayList<>();
  private final List<String> serverAddresses = new ArrayList<>();

  LocalSites(int sourceCount, boolean hasSenderQueues) throws IOException, InterruptedException {
    for (int index = 0; index < sourceCount; index++) {
      String portRange = PacketLink.getPortRange(index, sourceCount);
      NetworkNamespace source = new NetworkNamespace();
      source.callInside(() -> Files.writeString(PORT_RANGE_FILE, portRange));
      sources.add(source);
      sourceDevices.add(source.callInside(() -> new TunDevice(Site.SOURCE)));
    }
    link = PacketLink.connectDevices(sourceDevices, remoteDevice, hasSenderQueues);
    Certificates.generate(tlsDirectory);
  }

  void setConditions(double mbps, long rttMs, double lossPercent) {
    link.applyConditions(new LinkConditions(true, true, mbps, rttMs, lossPercent));
  }

  /** Throws {@link IOException} if the kernel lacks {@code algorithm}. */
  void lockCongestionControl(String algorithm) throws IOException, InterruptedException {
    for (int index = 0; index < sources.size(); index++) {
      TunDevice device = sourceDevices.get(index);
      sources
          .get(index)
          .callInside(
              () -> {
                device.lockCongestionControl(algorithm);
                return algorithm;
              });
    }
  }

  /** Returns when the servers listen. */
  void startServers(int count) throws IOException, InterruptedException {
    List<Process> servers = new ArrayList<>();
    for (int port = FIRST_PORT; port < FIRST_PORT + 2 * count; port += 2) {
      servers.add(
          startEnd(remote, List.of("serve", "--listen=0.0.0.0:" + port, "--seconds=86400")));
      serverAddresses.add(TunDevice.REMOTE_ALIAS + ":" + port);
    }
    for (Process server : servers) {
      if (server.getInputStream().read() < 0) {
        throw new IOException("a receiving end exited with code " + server.waitFor());
      }
    }
  }

  Process startSender(int sourceIndex, LoadOptions load, String... options)
      throws IOException, InterruptedException {
    List<String> arguments =
        Lists.newArrayList("send", "--json", "--to=" + String.join(",", serverAddresses));
    arguments.addAll(load.toArguments());
    arguments.addAll(List.of(options));
    return startEnd(sources.get(sourceIndex), arguments);
  }

  /** Waits for a process of {@link #startSender}. */
  static JsonNode readResult(Process sender) throws IOException, InterruptedException {
    JsonNode result = new ObjectMapper().readTree(sender.getInputStream().readAllBytes());
    if (!result.isObject()) {
      throw new IOException(
          "a sending end exited with code " + sender.waitFor() + " and no result");
    }
    return result;
  }

  /** The process has no capabilities, and the kernel ends it when this one ends. */
  private Process startEnd(NetworkNamespace namespace, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        Lists.newArrayList(
            "setpriv",
            "--bounding-set=-all",
            "--inh-caps=-all",
            "--pdeathsig=KILL",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx2g",
            "-XX:+UseParallelGC",
            "-XX:ActiveProcessorCount=4");
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), BenchMain.class.getName(), "link"));
    command.addAll(arguments);
    command.add("--tls-directory=" + tlsDirectory);
    Process process =
        namespace.callInside(
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT)::start);
    processes.add(process);
    return process;
  }

  @Override
  public void close() throws IOException {
    processes.forEach(Process::destroyForcibly);
    MoreFiles.deleteRecursively(tlsDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
