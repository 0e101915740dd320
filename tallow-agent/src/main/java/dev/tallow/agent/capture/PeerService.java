package dev.tallow.agent.capture;

import com.google.common.net.HostAndPort;
import dev.tallow.agent.AgentContext;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.rpc.peer.PeerClient;
import dev.tallow.rpc.peer.PeerServer;
import dev.tallow.source.capture.BatchExchange;
import dev.tallow.source.capture.PeerTransport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** Connects this agent's {@link BatchExchange} to those of the other agents. */
public final class PeerService implements PeerTransport, Closeable {
  /** A holder answers from memory, so this only has to exceed a pause of its garbage collector. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final PeerClient client = new PeerClient(TIMEOUT);
  private final PeerClient pollClient = new PeerClient(TIMEOUT);
  private final PeerServer server;
  private final String address;

  private PeerService(PeerServer server) throws IOException {
    this.server = server;
    this.address = server.getAddress();
  }

  public static PeerService start(AgentContext context, CaptureService capture) throws IOException {
    Settings settings = context.settings().get();
    HostAndPort listenAddress =
        settings
            .find(CaptureSettings.PEER_LISTEN)
            .orElseGet(
                () ->
                    HostAndPort.fromParts(
                        HostAndPort.fromString(settings.get(ApiSettings.LISTEN)).getHost(), 0));
    BatchExchange exchange = capture.getBatchExchange();
    PeerService service =
        new PeerService(
            new PeerServer(
                listenAddress,
                exchange::serveRequest,
                context.tasks().newExecutor("peer-server", PeerServer.THREAD_COUNT)));
    exchange.connectPeers(service, context.clock());
    return service;
  }

  @Override
  public String getAddress() {
    return address;
  }

  @Override
  public byte[] call(String holderAddress, byte[] request) throws IOException {
    return client.call(holderAddress, request);
  }

  @Override
  public byte[] poll(String holderAddress, byte[] request) throws IOException {
    return pollClient.call(holderAddress, request);
  }

  @Override
  public void close() throws IOException {
    try (client;
        pollClient) {
      server.close();
    }
  }
}
