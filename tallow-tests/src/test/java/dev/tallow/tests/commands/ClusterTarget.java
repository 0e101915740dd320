package dev.tallow.tests.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.primary.Site;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.commands.CommandOutput.LossBound;
import dev.tallow.tests.commands.CommandOutput.Status;
import dev.tallow.tests.commands.OperatorCommand.Kind;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** A tenant of a dev cluster, with {@code bin/tallow} and the stock HBase client. */
final class ClusterTarget implements CommandTarget, Closeable {
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final String TABLE = "rows";
  private static final long WRITE_INTERVAL_MILLIS = 250;

  /** A command's last request may take the API's own timeout of 30 s. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(35);

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final Pattern NO_ANSWER =
      Pattern.compile(
          "timed out after|goes on|no process in|the request to|has replaced|has had no switchover|may already be");
  private static final Pattern PROGRESS_LINE = Pattern.compile("(?m)^\\[\\d.*\\n");
  private static final Pattern READ_ONLY =
      Pattern.compile("read-only (at|Tallow)|is fenced because");

  private final ClusterFixture fixture;
  private final ClusterFaults faults;
  private final Map<Site, Connection> clients;
  private final String tenant;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final ScheduledExecutorService writers = Executors.newScheduledThreadPool(2);

  /** {@code clients} must not retry, so that a refusal is that of the only attempt. */
  ClusterTarget(
      ClusterFixture fixture, ClusterFaults faults, Map<Site, Connection> clients, String tenant) {
    this.fixture = fixture;
    this.faults = faults;
    this.clients = clients;
    this.tenant = tenant;
  }

  /** Returns once the tenant has a standby, and its clients are writing. */
  void createTenant() throws IOException, InterruptedException {
    try (Admin admin = getConnection(Site.SOURCE).getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(tenant).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TableName.valueOf(tenant, TABLE))
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
    }
    for (Site site : Site.values()) {
      writers.scheduleWithFixedDelay(
          () -> putRow(site), 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    fixture.runJson("wait", tenant, "--time", "now", "--consumer", "standby");
    // The first status also writes the archive that shortens the start of each command.
    readSyncPoint();
  }

  private Connection getConnection(Site site) throws IOException {
    return fixture.getConnection(dev.tallow.devcluster.Site.valueOf(site.name()));
  }

  private void putRow(Site site) {
    int id = writeCount.getAndIncrement();
    long startTime = getTime();
    Outcome outcome = Outcome.ACKNOWLEDGED;
    try (Table table = clients.get(site).getTable(TableName.valueOf(tenant, TABLE))) {
      table.put(new Put(Bytes.toBytes(id)).addColumn(FAMILY, FAMILY, FAMILY));
    } catch (IOException | RuntimeException e) {
      boolean isRefused = READ_ONLY.matcher(Throwables.getStackTraceAsString(e)).find();
      outcome = isRefused ? Outcome.REFUSED : Outcome.UNKNOWN;
    }
    writes.add(new Write(id, site, startTime, getTime(), outcome));
    if (outcome == Outcome.UNKNOWN) {
      // The client prints a stack trace for each failed lookup of a region.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
  }

  @Override
  public long getTime() {
    return System.currentTimeMillis();
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    Thread.sleep(duration.toMillis());
  }

  @Override
  public boolean hasFaultSince(long time) {
    return faults.hasFaultSince(time);
  }

  @Override
  public List<Write> listWrites() {
    return List.copyOf(writes);
  }

  @Override
  public CommandOutput runCommand(OperatorCommand command)
      throws IOException, InterruptedException {
    if (command.kind() == Kind.DROP) {
      return dropNamespace(command.site());
    }
    TallowCli.Output output;
    Duration limit = computeLimit(command);
    try {
      output = runCli(formatArguments(command), limit);
    } catch (IOException e) {
      return CommandOutput.of(command.isInterrupted() ? Status.PENDING : Status.HUNG, "killed");
    }
    if (output.exitCode() != 0) {
      Status status = NO_ANSWER.matcher(output.stderr()).find() ? Status.PENDING : Status.REFUSED;
      return CommandOutput.of(
          output.stderr().contains("was cancelled, and") ? Status.CANCELLED : status,
          PROGRESS_LINE.matcher(output.stderr()).replaceAll(""));
    }
    return parseResult(command, new ObjectMapper().readTree(output.stdout()));
  }

  /** Returns when the command is interrupted, or counts as hung. */
  private Duration computeLimit(OperatorCommand command) throws IOException, InterruptedException {
    if (command.isInterrupted()) {
      return command.timeout().plus(measureStart());
    }
    // An activation may take the timeout again.
    Duration limit = command.timeout().multipliedBy(2).plus(TIMEOUT_MARGIN);
    boolean isShort = command.timeout().compareTo(OperatorCommand.LONG_TIMEOUT) < 0;
    return isShort ? limit.plus(measureStart().multipliedBy(2)) : limit;
  }

  /** Returns how long a command takes to start on this machine, at its present load. */
  private Duration measureStart() throws IOException, InterruptedException {
    long startTime = getTime();
    runCli("standby promote --help", START_TIMEOUT);
    return Duration.ofMillis(getTime() - startTime);
  }

  private TallowCli.Output runCli(String arguments, Duration timeout)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addAll(List.of("--json", "--config", fixture.getCluster().getConfigFile().toString()));
    return TallowCli.runLauncher(command, timeout);
  }

  private String formatArguments(OperatorCommand command) {
    String verb = command.kind().name().toLowerCase(Locale.ROOT);
    String arguments =
        switch (command.kind()) {
          case SWITCHOVER, PROMOTE -> "standby " + verb + " --to " + command.site();
          case PROMOTE_OFFLINE -> "standby promote --to source --offline";
          case REJOIN, FAILBACK -> "standby " + verb;
          case HOLD, RELEASE -> verb;
          default -> "tenant " + verb;
        };
    Duration timeout = command.isInterrupted() ? OperatorCommand.LONG_TIMEOUT : command.timeout();
    return arguments
        + " "
        + tenant
        + (command.keepsCopy() ? " --keep-copy" : "")
        + (command.isDryRun() ? " --dry-run" : "")
        + (command.kind().hasTimeout() ? " --timeout " + timeout.toSeconds() + "s" : "");
  }

  private static CommandOutput parseResult(OperatorCommand command, JsonNode output) {
    JsonNode result = output.isArray() ? output.get(0) : output;
    if (command.kind() == Kind.PROMOTE) {
      return CommandOutput.ofBound(
          LossBound.ofPromotion(
              TallowCli.parseTime(result, "recovery_point"),
              result.path("source_drained").asBoolean(),
              result.path("loss_seconds").asLong()));
    }
    boolean isSwitchover = command.kind() == Kind.SWITCHOVER || command.kind() == Kind.FAILBACK;
    if (!isSwitchover) {
      return CommandOutput.of(Status.SUCCEEDED, "");
    }
    // A switchover without a deadline has found its target primary.
    boolean hasRequest = result.hasNonNull("deadline") || !output.isArray();
    String state = result.path("state").asText();
    return hasRequest && !command.isDryRun()
        ? CommandOutput.ofBound(LossBound.NONE)
        : CommandOutput.of(Status.SUCCEEDED, state.equals("complete") ? "" : state);
  }

  private CommandOutput dropNamespace(Site site) {
    TableName table = TableName.valueOf(tenant, TABLE);
    Status status = Status.REFUSED;
    try (Admin admin = clients.get(site).getAdmin()) {
      admin.disableTable(table);
      status = Status.PENDING;
      admin.deleteTable(table);
      admin.deleteNamespace(tenant);
      return CommandOutput.of(Status.SUCCEEDED, "");
    } catch (IOException e) {
      String message = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      return CommandOutput.of(READ_ONLY.matcher(message).find() ? status : Status.PENDING, message);
    }
  }

  @Override
  public Set<Integer> scanRows(Site site) throws IOException {
    return scanTable(site, tenant);
  }

  private Set<Integer> scanTable(Site site, String namespace) throws IOException {
    Set<Integer> rows = new HashSet<>();
    try (Table table = getConnection(site).getTable(TableName.valueOf(namespace, TABLE));
        ResultScanner scanner = table.getScanner(new Scan())) {
      for (var row = scanner.next(); row != null; row = scanner.next()) {
        rows.add(Bytes.toInt(row.getRow()));
      }
    } catch (TableNotFoundException e) {
      return Set.of();
    }
    return rows;
  }

  @Override
  public long readSyncPoint() throws IOException, InterruptedException {
    JsonNode status = fixture.runJson("status", tenant).path("tenants").get(0);
    return TallowCli.parseTime(status, "sync_point");
  }

  @Override
  public CommandOutput waitForRecoveryPoint(Duration timeout)
      throws IOException, InterruptedException {
    TallowCli.Output output =
        runCli(
            "wait %s --time now --timeout %ds".formatted(tenant, timeout.toSeconds()),
            timeout.plus(START_TIMEOUT));
    return output.exitCode() == 0
        ? CommandOutput.of(Status.SUCCEEDED, "")
        : CommandOutput.of(
            Status.PENDING, output.stderr() + runCli("explain " + tenant, timeout).stdout());
  }

  @Override
  public List<Range<Long>> listRestorableTimes() throws IOException, InterruptedException {
    var site = dev.tallow.devcluster.Site.REMOTE;
    int port = fixture.getCluster().getSpec().listNodes(site, Role.SERVER).get(0).port();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:%d/v1/tenants/%s/timeline".formatted(port, tenant)))
            .header("Authorization", "Bearer " + fixture.getCluster().readOperatorToken(site))
            .build();
    String body =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
    return new ObjectMapper()
        .readTree(body)
        .path("restorable")
        .valueStream()
        .map(
            span ->
                Range.closed(TallowCli.parseTime(span, "from"), TallowCli.parseTime(span, "to")))
        .toList();
  }

  @Override
  public Set<Integer> restoreRows(long time) throws IOException, InterruptedException {
    return scanTable(
        Site.REMOTE, new TallowCli(fixture.getCluster().getConfigFile()).restoreTime(tenant, time));
  }

  @Override
  public void close() {
    writers.shutdown();
  }
}
