package dev.tallow.tests.commands;

import dev.tallow.common.primary.Site;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;

/**
 * Runs the {@link CommandSequence}s of several tenants at once on a dev cluster. A tenant that is
 * dropped, or has had a violation, is replaced. The seed fixes the draws, but not the timing.
 */
final class ClusterRounds implements AutoCloseable {
  private static final int COMMANDS_PER_ROUND = 4;
  private static final int MAX_FAULT_DELAY_MILLIS = 12_000;

  private final ClusterFixture fixture;
  private final ClusterFaults faults;
  private final Random random;
  private final Map<Site, Connection> clients;
  private final List<Tenant> tenants = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private int tenantCount;

  private record Tenant(String name, ClusterTarget target, CommandSequence sequence) {}

  @FunctionalInterface
  private interface Step {
    void run(Tenant tenant) throws IOException, InterruptedException;
  }

  ClusterRounds(ClusterFixture fixture, long seed) throws IOException {
    this.fixture = fixture;
    this.faults = new ClusterFaults(fixture);
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.clients = openClients(fixture);
  }

  /** Opens connections that do not retry. */
  static Map<Site, Connection> openClients(ClusterFixture fixture) throws IOException {
    Map<Site, Connection> clients = new EnumMap<>(Site.class);
    for (Site site : Site.values()) {
      Configuration configuration =
          fixture.getCluster().loadConfiguration(dev.tallow.devcluster.Site.valueOf(site.name()));
      configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 0);
      clients.put(site, fixture.registerClient(ConnectionFactory.createConnection(configuration)));
    }
    return clients;
  }

  static ClusterSpec createSpec() {
    ClusterSpec spec = new ClusterSpec().withProxiedSource();
    for (var site : dev.tallow.devcluster.Site.values()) {
      // The only RegionServer of a site must outlast a busy machine.
      spec.withSiteProperty(site, HConstants.ZK_SESSION_TIMEOUT, "20000");
    }
    return spec;
  }

  List<String> listViolations() {
    return List.copyOf(violations);
  }

  CommandFault drawFault() {
    return CommandFault.draw(random);
  }

  /** Of three new tenants, one has switched over, one also back, and one has no record. */
  void addTenants(int expectedCount) throws InterruptedException, ExecutionException {
    List<Future<?>> results = new ArrayList<>();
    for (int count = tenants.size(); count < expectedCount; count++) {
      int index = tenantCount++;
      String name = "tenant" + index;
      ClusterTarget target = new ClusterTarget(fixture, faults, clients, name);
      Tenant tenant =
          new Tenant(
              name,
              target,
              new CommandSequence(target, random.nextLong(), line -> printLine(name, line)));
      tenants.add(tenant);
      results.add(
          submitStep(
              tenant,
              created -> {
                target.createTenant();
                if (index % 3 != 1) {
                  created.sequence().switchOver(index % 3 == 2);
                }
              }));
    }
    waitForSteps(results);
  }

  void runRound(CommandFault fault) throws IOException, InterruptedException, ExecutionException {
    faults.takeSnapshot();
    // A rollback takes a while, and the commands are to meet its result.
    boolean precedesCommands = fault.replacesRepository();
    if (precedesCommands) {
      startFault(fault);
    }
    List<Future<?>> results =
        submitSteps(tenant -> tenant.sequence().runCommands(COMMANDS_PER_ROUND));
    Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS));
    if (!precedesCommands) {
      startFault(fault);
    }
    long endTime = System.currentTimeMillis() + 30_000 + random.nextInt(60_000);
    while (System.currentTimeMillis() < endTime && !results.stream().allMatch(Future::isDone)) {
      Thread.sleep(500);
    }
    faults.endFault(fault);
    printLine("cluster", "the fault has ended");
    waitForSteps(results);
    waitForSteps(submitSteps(tenant -> tenant.sequence().checkRecovery(fault)));
    tenants.stream().filter(tenant -> tenant.sequence().isDropped()).forEach(this::removeTenant);
  }

  private void startFault(CommandFault fault) throws IOException, InterruptedException {
    printLine("cluster", fault.toString());
    faults.startFault(fault);
  }

  private List<Future<?>> submitSteps(Step step) {
    return tenants.stream().<Future<?>>map(tenant -> submitStep(tenant, step)).toList();
  }

  private Future<?> submitStep(Tenant tenant, Step step) {
    return executor.submit(
        () -> {
          try {
            step.run(tenant);
          } catch (AssertionError | IOException e) {
            printLine(tenant.name(), "VIOLATION " + e);
            violations.add(tenant.name() + ": " + e);
            removeTenant(tenant);
          }
          return null;
        });
  }

  private static void waitForSteps(List<Future<?>> results)
      throws InterruptedException, ExecutionException {
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void removeTenant(Tenant tenant) {
    tenant.target().close();
    tenants.remove(tenant);
  }

  private static void printLine(String name, String line) {
    System.out.printf("%tT %s: %s%n", LocalTime.now(ZoneOffset.UTC), name, line);
  }

  @Override
  public void close() {
    tenants.forEach(this::removeTenant);
    executor.shutdownNow();
  }
}
