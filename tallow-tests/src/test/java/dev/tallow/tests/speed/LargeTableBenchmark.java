package dev.tallow.tests.speed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Times fulls and restores of one table through the commands of any release, and compares each
 * restore with the source. The arguments are that release's {@code bin/tallow}, a new directory for
 * its dev cluster, the table's megabytes, and further options of {@code dev up}. With {@code
 * -Dbenchmark.pin=true}, each of the three agents and three servers gets four cores of its own.
 */
final class LargeTableBenchmark {
  private static final TableName TABLE = TableName.valueOf("large", "rows");
  private static final int REGION_COUNT = 48;
  private static final int COLUMN_COUNT = 10;
  private static final int VALUE_BYTES = 100;
  private static final int ROW_BYTES = COLUMN_COUNT * (VALUE_BYTES + 37);
  private static final int CORES_PER_DAEMON = 4;
  private static final int UPDATE_ROUND_COUNT = 40;

  private final String executable;
  private final String directory;
  private final int rowsPerRegion;
  private final List<Integer> regionIndexes = IntStream.range(0, REGION_COUNT).boxed().toList();

  private LargeTableBenchmark(String executable, String directory, long tableBytes) {
    this.executable = executable;
    this.directory = directory;
    rowsPerRegion = (int) (tableBytes / ROW_BYTES / REGION_COUNT);
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new LargeTableBenchmark(
            arguments[0], arguments[1], Long.parseLong(arguments[2]) * 1_000_000);
    try {
      benchmark.measureAll(String.join(" ", List.of(arguments).subList(3, arguments.length)));
    } finally {
      benchmark.runTallow("dev down");
    }
  }

  private void measureAll(String options) throws Exception {
    String upCommand =
        "dev up --data-nodes 1 --link-mbps 100000 --heap regionserver=6g --heap agent=2g"
            + " --heap server=2g --heap datanode=1g --set policy.standby=false --set log.cap=1TB"
            + " --set log.seal-interval=500ms --set capture.interval=250ms "
            + options;
    runTallow(upCommand + " --no-plugin --agents 0 --servers 0");
    try (Connection source = openConnection("source")) {
      loadTable(source);
    }
    runTallow("dev down");
    runTallow(upCommand + " --agents 3 --servers 3");
    await()
        .atMost(Duration.ofMinutes(10))
        .ignoreExceptions()
        .untilAsserted(() -> runTallow("backup start large --full --wait"));
    if (Boolean.getBoolean("benchmark.pin")) {
      pinDaemons();
    }
    runTallow("dev link --rtt-ms 60");
    try (Connection source = openConnection("source");
        Connection remote = openConnection("remote")) {
      measureFull("unchanged full");
      measureRestore("restore of a full", "first", source, remote);
      updateRows(source);
      runTallow("backup start large --incremental --wait");
      measureRestore("restore with log", "second", source, remote);
      measureFull("full after updates");
      measureRestore("restore of that full", "third", source, remote);
    }
  }

  private void measureFull(String name) throws Exception {
    measureCommand(name, "backup start large --full --wait");
  }

  private void measureRestore(String name, String namespace, Connection source, Connection remote)
      throws Exception {
    measureCommand(name, "restore large --latest --to-namespace " + namespace);
    assertThat(computeChecksums(remote, TableName.valueOf(namespace, "rows")))
        .isEqualTo(computeChecksums(source, TABLE));
  }

  private void measureCommand(String name, String command) throws Exception {
    double agentSeconds = sumCpuSeconds("source-agent");
    double serverSeconds = sumCpuSeconds("remote-server");
    long startNanos = System.nanoTime();
    runTallow(command);
    System.out.printf(
        "%s: %.1f s; CPU of agents %.0f s, of servers %.0f s%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        sumCpuSeconds("source-agent") - agentSeconds,
        sumCpuSeconds("remote-server") - serverSeconds);
  }

  private void loadTable(Connection source) throws IOException {
    try (Admin admin = source.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create("large").build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
              .setSplitEnabled(false)
              .setCompactionEnabled(false)
              .build(),
          IntStream.range(1, REGION_COUNT)
              .mapToObj(regionIndex -> formatRow(regionIndex, 0))
              .toArray(byte[][]::new));
      IoFutures.mapAll(
          regionIndexes,
          regionIndex -> {
            SplittableRandom random = new SplittableRandom();
            try (BufferedMutator mutator = source.getBufferedMutator(TABLE)) {
              for (int index = 0; index < rowsPerRegion; index++) {
                mutator.mutate(
                    createPut(formatRow(regionIndex, index), random)
                        .setDurability(Durability.SKIP_WAL));
              }
            }
            return regionIndex;
          });
      admin.flush(TABLE);
    }
  }

  /** Changes a quarter as many random rows as the table has; a tenth of the changes delete. */
  private void updateRows(Connection source) throws IOException, InterruptedException {
    for (int round = 0; round < UPDATE_ROUND_COUNT; round++) {
      long endTime = System.currentTimeMillis() + 500;
      IoFutures.mapAll(
          regionIndexes,
          regionIndex -> {
            SplittableRandom random = new SplittableRandom();
            try (BufferedMutator mutator = source.getBufferedMutator(TABLE)) {
              for (int count = 0; count < rowsPerRegion / 4 / UPDATE_ROUND_COUNT; count++) {
                byte[] row = formatRow(regionIndex, random.nextInt(rowsPerRegion));
                mutator.mutate(count % 10 == 0 ? new Delete(row) : createPut(row, random));
              }
            }
            return regionIndex;
          });
      Thread.sleep(Math.max(0, endTime - System.currentTimeMillis()));
    }
  }

  /** Values have four bits of entropy per byte. */
  private static Put createPut(byte[] row, SplittableRandom random) {
    Put put = new Put(row);
    for (int column = 0; column < COLUMN_COUNT; column++) {
      byte[] entropy = new byte[VALUE_BYTES / 2];
      random.nextBytes(entropy);
      put.addColumn(
          Bytes.toBytes("f"), Bytes.toBytes("c" + column), Bytes.toBytes(Bytes.toHex(entropy)));
    }
    return put;
  }

  private byte[] formatRow(int regionIndex, int rowIndex) {
    return Bytes.toBytes("user" + (1_000_000_000 + regionIndex * rowsPerRegion + rowIndex));
  }

  private List<Long> computeChecksums(Connection connection, TableName name) throws IOException {
    return IoFutures.mapAll(
        regionIndexes,
        regionIndex -> {
          CRC32C checksum = new CRC32C();
          Scan scan =
              new Scan()
                  .withStartRow(formatRow(regionIndex, 0))
                  .withStopRow(formatRow(regionIndex + 1, 0))
                  .setCacheBlocks(false);
          try (Table table = connection.getTable(name);
              ResultScanner scanner = table.getScanner(scan)) {
            for (Result result : scanner) {
              checksum.update(result.getRow());
              for (Cell cell : result.rawCells()) {
                checksum.update(CellUtil.cloneQualifier(cell));
                checksum.update(Bytes.toBytes(cell.getTimestamp()));
                checksum.update(cell.getValueArray(), cell.getValueOffset(), cell.getValueLength());
              }
            }
          }
          return checksum.getValue();
        });
  }

  private Connection openConnection(String site) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.addResource(new Path(directory + "/conf/" + site + "/hbase-site.xml"));
    return ConnectionFactory.createConnection(configuration);
  }

  private void pinDaemons() {
    int firstCore = 0;
    for (String role : List.of("source-agent", "remote-server")) {
      for (ProcessHandle daemon : listProcesses(role)) {
        String command =
            "taskset -a -p -c %d-%d %d"
                .formatted(firstCore, firstCore + CORES_PER_DAEMON - 1, daemon.pid());
        // The command fails if one of the daemon's threads ends meanwhile.
        await().untilAsserted(() -> runCommand(command));
        firstCore += CORES_PER_DAEMON;
      }
    }
  }

  private double sumCpuSeconds(String role) {
    return listProcesses(role).stream()
        .mapToDouble(daemon -> daemon.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  /** A node's first JVM option has the cluster's directory and the node's name. */
  private List<ProcessHandle> listProcesses(String role) {
    Pattern marker = Pattern.compile("-Dtallow.node=" + Pattern.quote(directory) + "/\\S*" + role);
    return ProcessHandle.allProcesses()
        .filter(process -> marker.matcher(process.info().commandLine().orElse("")).find())
        .toList();
  }

  private void runTallow(String command) throws IOException, InterruptedException {
    String location = command.startsWith("dev ") ? "--dir %s" : "--config %s/tallow.yaml";
    runCommand(executable + " " + command + " " + location.formatted(directory));
  }

  private static void runCommand(String command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command.split(" +", -1)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("exit code of %s: %s", command, output).isZero();
  }
}
