package dev.tallow.devcluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.devcluster.packet.NetworkNamespace;
import dev.tallow.devcluster.packet.PacketLink;
import dev.tallow.devcluster.packet.TunDevice;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The process that carries all traffic between the sites. Each request to its control port applies
 * {@code link.json} and returns the counters, except that other hosts read and replace that file at
 * {@link LinkControl#CONDITIONS_PATH}.
 */
public final class LinkEmulator {
  private final Bottleneck toRemote = new Bottleneck();
  private final Bottleneck toSource = new Bottleneck();
  private final ClusterFiles files;

  /** Carries the agents' connections, if the cluster has one. The HTTP API always takes a relay. */
  private @Nullable PacketLink packets;

  private LinkEmulator(ClusterFiles files) {
    this.files = files;
  }

  /** Takes the cluster's directory. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    new LinkEmulator(DevCluster.open(Path.of(arguments[0])).getFiles()).start();
  }

  private void start() throws IOException, InterruptedException {
    if (files.spec().hasPacketLink()) {
      NetworkNamespace.requirePrivate();
      packets = PacketLink.connectDevices(new TunDevice(Site.SOURCE), new TunDevice(Site.REMOTE));
    }
    applyConditions();
    for (Node server : files.spec().listNodes(Site.REMOTE, Role.SERVER)) {
      new LinkProxy(
          getListenAddress(server.getProxiedLinkPort()),
          new InetSocketAddress(server.host(), server.getLinkPort()),
          toRemote,
          toSource);
      new LinkProxy(
          getListenAddress(server.getProxiedApiPort()),
          new InetSocketAddress(server.host(), server.port()),
          toRemote,
          toSource);
    }
    for (Node agent : files.spec().listNodes(Site.SOURCE, Role.AGENT)) {
      new LinkProxy(
          getListenAddress(agent.getProxiedApiPort()),
          new InetSocketAddress(agent.host(), agent.port()),
          toSource,
          toRemote);
    }
    if (files.spec().hasProxiedSource()) {
      forwardSourceNodes();
    }
    for (Node node : files.spec().listProxiedHBaseNodes()) {
      new LinkProxy(node.getProxiedHBasePort(), node.port(), toRemote, toSource);
    }
    if (!files.spec().listProxiedHBaseNodes().isEmpty()) {
      new LinkProxy(
          files.spec().getProxiedTunnelPort(), files.spec().getTunnelPort(), toRemote, toSource);
    }
    int controlPort = files.spec().getPort(Site.SOURCE, Role.LINK);
    HttpServer control = HttpServer.create(getListenAddress(controlPort), 0);
    control.createContext(
        "/",
        exchange -> {
          try (exchange) {
            sendResponse(exchange, JsonFiles.MAPPER.writeValueAsBytes(applyConditions()));
          }
        });
    control.createContext(
        LinkControl.CONDITIONS_PATH,
        exchange -> {
          try (exchange) {
            if (exchange.getRequestMethod().equals("PUT")) {
              JsonFiles.writeJson(
                  files.getLinkFile(),
                  JsonFiles.MAPPER.readValue(exchange.getRequestBody(), LinkConditions.class));
            }
            sendResponse(exchange, Files.readAllBytes(files.getLinkFile()));
          }
        });
    control.start();
  }

  private void forwardSourceNodes() throws IOException {
    for (Role role :
        List.of(Role.ZOOKEEPER, Role.NAMENODE, Role.DATANODE, Role.MASTER, Role.REGIONSERVER)) {
      for (Node node : files.spec().listNodes(Site.SOURCE, role)) {
        // A DataNode's second port reports the length of a block that is being written.
        int lastPort = role == Role.DATANODE ? node.port() + 1 : node.port();
        for (int port = node.port(); port <= lastPort; port++) {
          new LinkProxy(
              new InetSocketAddress(SourceRoute.PROXY_HOST, port),
              new InetSocketAddress(node.host(), port),
              toSource,
              toRemote);
        }
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, byte[] body) throws IOException {
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
  }

  private InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(files.spec().getBindAddress(), port);
  }

  private ClusterStatus.LinkStatus applyConditions() throws IOException {
    LinkConditions conditions =
        JsonFiles.MAPPER.readValue(files.getLinkFile().toFile(), LinkConditions.class);
    toRemote.configure(conditions.upToRemote(), conditions.mbps(), conditions.rttMs());
    toSource.configure(conditions.upToSource(), conditions.mbps(), conditions.rttMs());
    if (packets != null) {
      packets.applyConditions(conditions);
    }
    return new ClusterStatus.LinkStatus(
        conditions.upToRemote() && conditions.upToSource(),
        conditions.mbps(),
        conditions.rttMs(),
        toRemote.getDeliveredBytes()
            + (packets == null ? 0 : packets.toRemote().getDeliveredBytes()),
        toSource.getDeliveredBytes()
            + (packets == null ? 0 : packets.toSource().getDeliveredBytes()));
  }
}
