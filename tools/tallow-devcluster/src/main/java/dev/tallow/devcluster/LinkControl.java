package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.function.UnaryOperator;

/** The client of the {@link LinkEmulator}, which may run on another host. */
record LinkControl(ClusterFiles files) {
  static final String CONDITIONS_PATH = "/conditions";
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Returns when the change is in effect. A stopped local emulator applies it when it starts. */
  ClusterStatus.LinkStatus updateConditions(UnaryOperator<LinkConditions> change)
      throws IOException {
    if (!files.spec().hasPacketLink()
        && change.apply(files.spec().buildLinkConditions()).lossPercent() > 0) {
      throw new ConfigException(
          "this cluster's link relays streams and cannot lose packets; start a cluster with --loss-percent");
    }
    if (isLocal()) {
      JsonFiles.writeJson(files.getLinkFile(), change.apply(readLocalConditions()));
    } else {
      LinkConditions conditions =
          change.apply(readResponse(connect(CONDITIONS_PATH), LinkConditions.class));
      HttpURLConnection request = connect(CONDITIONS_PATH);
      request.setRequestMethod("PUT");
      request.setDoOutput(true);
      try (OutputStream output = request.getOutputStream()) {
        output.write(JsonFiles.MAPPER.writeValueAsBytes(conditions));
      }
      readResponse(request, LinkConditions.class);
    }
    return getStatus();
  }

  ClusterStatus.LinkStatus getStatus() throws IOException {
    if (isLocal() && new NodeProcess(files, getEmulator()).findProcess().isEmpty()) {
      LinkConditions conditions = readLocalConditions();
      return new ClusterStatus.LinkStatus(false, conditions.mbps(), conditions.rttMs(), 0, 0);
    }
    return readResponse(connect("/"), ClusterStatus.LinkStatus.class);
  }

  private Node getEmulator() {
    return files.spec().listNodes(Site.SOURCE, Role.LINK).get(0);
  }

  private boolean isLocal() {
    return files.spec().listLocalNodes().contains(getEmulator());
  }

  private LinkConditions readLocalConditions() throws IOException {
    return JsonFiles.MAPPER.readValue(files.getLinkFile().toFile(), LinkConditions.class);
  }

  private HttpURLConnection connect(String path) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://" + getEmulator().getAddress() + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    return connection;
  }

  private static <T> T readResponse(HttpURLConnection connection, Class<T> type)
      throws IOException {
    try (InputStream input = connection.getInputStream()) {
      return JsonFiles.MAPPER.readValue(input, type);
    }
  }
}
