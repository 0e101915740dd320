package dev.tallow.devcluster.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.devcluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Operates a Tallow installation through {@code bin/tallow}, as a user's script would. */
public final class TallowCli {
  private static final Duration COMMAND_TIMEOUT = Duration.ofHours(12);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** One tenant of {@code tallow status}. A time that does not exist yet is 0. */
  public record TenantStatus(
      String name, String state, long restorableTo, long syncPoint, long retainedBytes) {}

  /** One backup of {@code tallow backup list}. A time that does not exist yet is 0. */
  public record BackupStatus(
      String id, String type, String state, long cut, long started, long completed) {
    public boolean isComplete() {
      return state.equals("complete");
    }

    public boolean isRunning() {
      return state.equals("running");
    }

    /** Tests whether this backup started after {@code full} did and completed before it. */
    public boolean isCompletedDuring(BackupStatus full) {
      return isComplete()
          && started > full.started
          && (full.isRunning() || completed < full.completed);
    }
  }

  /** The exit code and output of one command. */
  public record Output(int exitCode, String stdout, String stderr) {}

  private final Path configFile;

  public TallowCli(Path configFile) {
    this.configFile = configFile;
  }

  /** Runs {@code bin/tallow} with exactly these arguments, without building. */
  public static Output runLauncher(List<String> arguments, Duration timeout)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(Installation.getCurrent().getLauncher().toString());
    builder.command().addAll(arguments);
    builder.environment().put("TALLOW_SKIP_BUILD", "1");
    Path stdout = Files.createTempFile("tallow", ".stdout");
    Path stderr = Files.createTempFile("tallow", ".stderr");
    Process process =
        builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile()).start();
    try {
      if (!process.waitFor(timeout.toSeconds(), TimeUnit.SECONDS)) {
        throw new IOException("tallow " + arguments + " did not exit within " + timeout);
      }
      return new Output(process.exitValue(), Files.readString(stdout), Files.readString(stderr));
    } finally {
      process.destroyForcibly();
      Files.delete(stdout);
      Files.delete(stderr);
    }
  }

  /** Runs a command that must succeed, and parses its output. */
  public JsonNode runJson(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of("--json", "--config", configFile.toString()));
    Output output = runLauncher(command, COMMAND_TIMEOUT);
    if (output.exitCode() != 0) {
      throw new IOException(
          "tallow "
              + String.join(" ", arguments)
              + " exited with "
              + output.exitCode()
              + ": "
              + output.stderr().strip());
    }
    return MAPPER.readTree(output.stdout());
  }

  /** Returns the status of each tenant by name. */
  public Map<String, TenantStatus> getStatus() throws IOException, InterruptedException {
    Map<String, TenantStatus> tenants = new TreeMap<>();
    for (JsonNode tenant : runJson("status").path("tenants")) {
      String name = tenant.path("name").asText();
      tenants.put(
          name,
          new TenantStatus(
              name,
              tenant.path("state").asText(),
              parseTime(tenant, "restorable_to"),
              parseTime(tenant, "sync_point"),
              tenant.path("retained_bytes").asLong()));
    }
    return tenants;
  }

  /** Waits until the backups and the standby of all {@code tenants} have reached {@code time}. */
  public void waitUntilCurrent(List<String> tenants, long time, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      Map<String, TenantStatus> status = getStatus();
      List<String> lagging =
          tenants.stream()
              .filter(
                  name ->
                      !Optional.ofNullable(status.get(name))
                          .map(
                              tenant -> Math.min(tenant.restorableTo(), tenant.syncPoint()) >= time)
                          .orElse(false))
              .toList();
      if (lagging.isEmpty()) {
        return;
      }
      if (System.nanoTime() > deadline) {
        throw new IOException(
            "tenants "
                + lagging
                + " did not reach time "
                + time
                + " within "
                + timeout
                + "; the first is "
                + status.get(lagging.get(0)));
      }
      Thread.sleep(500);
    }
  }

  /** Starts a full that sends the whole snapshot. */
  public BackupStatus startResendingFull(String tenant) throws IOException, InterruptedException {
    return parseBackup(runJson("backup", "start", tenant, "--full", "--resend"));
  }

  public BackupStatus runIncremental(String tenant) throws IOException, InterruptedException {
    return parseBackup(runJson("backup", "start", tenant, "--incremental", "--wait"));
  }

  public BackupStatus getBackup(String id) throws IOException, InterruptedException {
    return parseBackup(runJson("backup", "show", id));
  }

  public List<BackupStatus> listBackups(String tenant) throws IOException, InterruptedException {
    return runJson("backup", "list", tenant).valueStream().map(TallowCli::parseBackup).toList();
  }

  /** Waits until the log up to {@code time} has arrived, with its backfill. */
  public void waitUntilRestorable(String tenant, long time)
      throws IOException, InterruptedException {
    runJson(
        "wait",
        tenant,
        "--time",
        Long.toString(time),
        "--timeout",
        COMMAND_TIMEOUT.toSeconds() + "s");
  }

  /** Restores to {@code time} at the remote site, and returns the new namespace. */
  public String restoreTime(String tenant, long time) throws IOException, InterruptedException {
    return restoreCut(tenant, "--time", Long.toString(time), time);
  }

  /** Restores a complete backup at the remote site, and returns the new namespace. */
  public String restoreBackup(String tenant, BackupStatus backup)
      throws IOException, InterruptedException {
    return restoreCut(tenant, "--backup", backup.id(), backup.cut());
  }

  private String restoreCut(String tenant, String option, String value, long expectedCut)
      throws IOException, InterruptedException {
    String namespace =
        tenant.replace('@', '_')
            + "_restored_"
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    long cut =
        parseTime(runJson("restore", tenant, option, value, "--to-namespace", namespace), "cut");
    if (cut != expectedCut) {
      throw new IOException(
          "the restore of "
              + tenant
              + " "
              + option
              + " "
              + value
              + " reported cut "
              + cut
              + ", expected "
              + expectedCut);
    }
    return namespace;
  }

  private static BackupStatus parseBackup(JsonNode backup) {
    return new BackupStatus(
        backup.path("id").asText(),
        backup.path("type").asText(),
        backup.path("state").asText(),
        parseTime(backup, "cut"),
        parseTime(backup, "started"),
        parseTime(backup, "completed"));
  }

  /** Returns a time field in epoch milliseconds, or 0 if it is null. */
  public static long parseTime(JsonNode object, String field) {
    return object.hasNonNull(field) ? Instant.parse(object.get(field).asText()).toEpochMilli() : 0;
  }
}
