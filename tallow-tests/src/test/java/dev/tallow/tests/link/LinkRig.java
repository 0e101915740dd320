package dev.tallow.tests.link;

import com.google.common.io.Closer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.Bottleneck;
import dev.tallow.devcluster.LinkProxy;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.rpc.link.AgentLink;
import dev.tallow.rpc.link.Certificates;
import dev.tallow.rpc.link.LinkListener;
import dev.tallow.rpc.link.LinkSender;
import dev.tallow.rpc.link.ServerLink;
import dev.tallow.source.ship.Shipper;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.TenantSpool;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Both ends of the link in one process, without HBase: shippers and receivers connected over TLS
 * through the link emulator, with a spool and a repository in local files.
 */
final class LinkRig implements Closeable {
  static final InstantSource CLOCK = InstantSource.system();

  final Path directory;
  final Bottleneck toRemote = new Bottleneck();
  final Storage spoolStorage;
  final Storage repositoryStorage;
  final CappedSpool spool;
  final List<RigServer> servers = new ArrayList<>();
  final List<RigAgent> agents = new ArrayList<>();

  private final Bottleneck toSource = new Bottleneck();
  private final Closer resources = Closer.create();
  private final Map<String, String> values = new ConcurrentHashMap<>();
  private final Map<String, Settings> settingsByNode = new ConcurrentHashMap<>();
  private final List<String> proxyAddresses = new ArrayList<>();
  private final UnaryOperator<ObjectStore> storeDecorator;
  private double mbps;
  private long rttMillis;

  /** A server's link services. */
  record RigServer(
      String name,
      int port,
      Storage storage,
      TaskRunner tasks,
      LinkListener listener,
      ServerLink link)
      implements Closeable {
    @Override
    public void close() {
      listener.close();
      tasks.close();
    }
  }

  /** An agent's link services. */
  record RigAgent(TaskRunner tasks, LinkSender sender, AgentLink link, Shipper shipper)
      implements Closeable {
    @Override
    public void close() {
      tasks.close();
      sender.close();
    }
  }

  LinkRig(Path directory, int mbps) throws IOException {
    this(directory, mbps, UnaryOperator.identity());
  }

  /** {@code storeDecorator} wraps the stores of both sites. */
  LinkRig(Path directory, int mbps, UnaryOperator<ObjectStore> storeDecorator) throws IOException {
    this.directory = directory;
    this.storeDecorator = storeDecorator;
    Certificates.generate(directory.resolve("tls"));
    setSetting("link.tls-directory", directory.resolve("tls").toString());
    setSetting("link.bandwidth", mbps + "Mbps");
    setSetting("log.cap", "100GB");
    spoolStorage = openStorage("spool");
    repositoryStorage = openStorage("repository");
    spool = new CappedSpool(spoolStorage, getSettings("spool", 0), CLOCK);
    setConditions(mbps, 0);
  }

  private Storage openStorage(String name) throws IOException {
    return Storages.open(storeDecorator.apply(new FileObjectStore(directory.resolve(name))));
  }

  synchronized void setSetting(String key, String value) {
    values.put(key, value);
    settingsByNode.clear();
  }

  Supplier<Settings> getSettings(String node, int port) {
    return () -> {
      Settings cached = settingsByNode.get(node);
      return cached != null ? cached : buildSettings(node, port);
    };
  }

  private synchronized Settings buildSettings(String node, int port) {
    Map<String, String> texts = new HashMap<>(values);
    texts.put("node.name", node);
    texts.put("link.listen", "127.0.0.1:" + port);
    Settings settings = new Settings(texts);
    settingsByNode.put(node, settings);
    return settings;
  }

  void setConditions(double newMbps, long newRttMillis) {
    mbps = newMbps;
    rttMillis = newRttMillis;
    setLinkUp(true);
  }

  void setLinkUp(boolean up) {
    toRemote.configure(up, mbps, rttMillis);
    toSource.configure(up, mbps, rttMillis);
  }

  void startServers(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      RigServer server = startServer("server-" + index, 0);
      servers.add(server);
      LinkProxy proxy = resources.register(new LinkProxy(0, server.port(), toRemote, toSource));
      proxyAddresses.add("127.0.0.1:" + proxy.getPort());
    }
    setSetting("link.servers", String.join(",", proxyAddresses));
  }

  private RigServer startServer(String name, int port) throws IOException {
    TaskRunner tasks = new TaskRunner();
    LinkListener listener = new LinkListener(getSettings(name, port), CLOCK, tasks);
    Storage storage = openStorage("repository");
    LogReceiver receiver =
        new LogReceiver(new Repository(storage, CLOCK), CLOCK, tasks.newExecutor("receiver", 64));
    ServerLink link = new ServerLink(listener, receiver, storage, CLOCK);
    return resources.register(
        new RigServer(name, listener.start(), storage, tasks, listener, link));
  }

  Repository openRepository() {
    return new Repository(repositoryStorage, CLOCK);
  }

  /** Starts agents that share one spool instance, as each would with its own sequencer. */
  void startAgents(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(index -> "agent-" + index).toList();
    for (String name : names) {
      Supplier<Settings> settings = getSettings(name, 0);
      TaskRunner tasks = new TaskRunner();
      Priorities priorities = new Priorities(settings, CLOCK);
      LinkSender sender = new LinkSender(settings, CLOCK, priorities);
      AgentLink link = new AgentLink(sender, spoolStorage.documents(), name);
      Shipper shipper =
          new Shipper(
              spool,
              new FixedOwnership(name, names),
              link,
              priorities,
              settings,
              CLOCK,
              tasks.newExecutor("spool", 32));
      tasks.repeat("tenants", () -> Duration.ofMillis(100), shipper::updateTenants);
      tasks.repeat("shipper", () -> Duration.ofMillis(25), shipper::runOnce);
      tasks.repeat("heartbeat", () -> Duration.ofMillis(200), shipper::sendHeartbeat);
      agents.add(resources.register(new RigAgent(tasks, sender, link, shipper)));
    }
  }

  /** Seals a one-second segment whose parts are random bytes, which the link treats as opaque. */
  Segment appendSegment(String tenant, int... partSizes) throws IOException {
    TenantSpool queue = spool.open(tenant);
    long from = queue.register().sealedTo();
    List<ObjectRef> parts = new ArrayList<>();
    for (int size : partSizes) {
      byte[] content = createBytes(size);
      ObjectRef part =
          new ObjectRef(UUID.randomUUID().toString(), size, Checksums.compute(content), 2L * size);
      if (!queue.storePart(new RunFormat.Encoded(part, content))) {
        throw new IOException("the spool refused a part of " + tenant);
      }
      parts.add(part);
    }
    Segment segment = new Segment(from, from + 1000, parts, List.of(), null);
    if (!queue.append(segment)) {
      throw new IOException("the spool refused a segment of " + tenant);
    }
    return segment;
  }

  static byte[] createBytes(int size) {
    byte[] content = new byte[size];
    ThreadLocalRandom.current().nextBytes(content);
    return content;
  }

  boolean isDrained(String tenant) throws IOException {
    return spool.open(tenant).getState().queue().isEmpty();
  }

  TenantCatalog openCatalog(String tenant) throws IOException {
    return openRepository().open(spool.open(tenant).getState().tenant());
  }

  @Override
  public void close() throws IOException {
    setLinkUp(true);
    resources.close();
  }
}
