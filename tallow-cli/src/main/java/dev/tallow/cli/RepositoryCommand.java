package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.Units;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.objectstore.S3ObjectStore;
import dev.tallow.common.objectstore.S3VersionStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.copy.RepositoryCopier;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow repository}. It works on storage directly, and needs no running server. */
@Command(description = "Copy the repository.", subcommands = RepositoryCommand.Copy.class)
final class RepositoryCommand {
  @Command(
      name = "copy",
      description = {
        "Create or update a copy of the repository, on which servers can start. The source is only read.",
        "A tenant whose source has lost backups stays as it is in the copy, and the exit code is 1."
      })
  static final class Copy extends Subcommand {
    private static final int MAX_THREAD_COUNT = 1_024;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "URI",
        description = "hdfs://NAMENODE/DIRECTORY, s3://BUCKET/PREFIX or file:///DIRECTORY.")
    URI destination;

    @Option(names = "--from", paramLabel = "URI", description = "Default: remote.repository.")
    @Nullable URI source;

    @Option(
        names = "--as-of",
        paramLabel = "TIME",
        description = "Read a versioned S3 bucket as it was at this time.")
    @Nullable Instant asOf;

    @Option(
        names = "--accept-loss",
        paramLabel = "TENANT",
        description = "Delete from the copy what the source of this tenant has lost or erased.")
    Set<String> acceptedLosses = new HashSet<>();

    @Option(
        names = "--to-s3-credentials",
        paramLabel = "FILE",
        description = "AWS credentials file for an S3 destination.")
    @Nullable Path credentialsFile;

    @Option(
        names = "--to-s3-endpoint",
        paramLabel = "URL",
        description = "Default: repository.s3.endpoint.")
    @Nullable URI endpoint;

    @Option(
        names = "--to-s3-region",
        paramLabel = "REGION",
        description = "Default: repository.s3.region.")
    @Nullable String region;

    @Option(
        names = "--to-hbase-config",
        paramLabel = "DIRECTORY",
        description = "Client configuration of an HDFS destination (default: remote.hbase-config).")
    @Nullable Path hbaseConfig;

    @Option(
        names = "--threads",
        paramLabel = "N",
        description = "Concurrent requests (default: 32).")
    int threadCount = 32;

    @Override
    public Integer call() throws IOException, InterruptedException {
      URI sourceUri = source != null ? source : getSettings().get(SiteSettings.REPOSITORY);
      validateOptions(sourceUri);
      MasterKeys keys = MasterKeys.read(Path.of(getSettings().get(RepositorySettings.KEY_FILE)));
      RepositoryCopier.Result result;
      try (TaskRunner tasks = new TaskRunner();
          ProgressLine line = new ProgressLine()) {
        RepositoryCopier copier =
            new RepositoryCopier(
                asOf == null
                    ? openStore(sourceUri, getSettings())
                    : new RedundantLogStore(
                        new S3VersionStore(new S3ObjectStore(sourceUri, getSettings()), asOf)),
                openStore(destination, getDestinationSettings()),
                keys,
                tasks.newExecutor("copy", threadCount),
                asOf == null ? InstantSource.system() : InstantSource.fixed(asOf));
        tasks.repeat(
            "progress",
            () -> Duration.ofSeconds(1),
            () -> showProgress(line, copier.getProgress()));
        result =
            asOf == null
                ? copier.copyRepository(acceptedLosses)
                : copier.copyPastState(acceptedLosses);
      }
      print(result, () -> formatResult(result));
      result.tenants().stream()
          .filter(tenant -> tenant.message() != null)
          .forEach(
              tenant ->
                  System.err.printf(
                      "tallow: tenant %s is not copied: %s%n", tenant.id(), tenant.message()));
      result
          .corruptPaths()
          .forEach(
              path ->
                  System.err.printf("tallow: %s is corrupt or unreadable in the source%n", path));
      return result.matchesSource() ? 0 : TallowCommand.FAILURE;
    }

    private void validateOptions(URI sourceUri) {
      String sourcePrefix = (sourceUri.normalize() + "/").replaceAll("/+", "/");
      if ((destination.normalize() + "/").replaceAll("/+", "/").startsWith(sourcePrefix)
          && endpoint == null
          && hbaseConfig == null) {
        throw new ConfigException(
            "--to %s lies in the source %s; choose another directory"
                .formatted(destination, sourceUri));
      }
      if (asOf != null && !RepositoryStore.isS3(sourceUri)) {
        throw new ConfigException(
            "--as-of needs a versioned S3 bucket, but the source is %s; for HDFS, pass a snapshot's path as --from"
                .formatted(sourceUri));
      }
      if (asOf != null && asOf.isAfter(Instant.now())) {
        throw new ConfigException("--as-of " + asOf + " is in the future");
      }
      if (RepositoryStore.isS3(destination)
          && (credentialsFile == null || !Files.isReadable(credentialsFile))) {
        throw new ConfigException(
            "--to %s needs --to-s3-credentials with a readable file; use other credentials than the servers'"
                .formatted(destination));
      }
      if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
        throw new ConfigException(
            "--threads is %d, but must be from 1 to %d".formatted(threadCount, MAX_THREAD_COUNT));
      }
    }

    private Settings getDestinationSettings() {
      Map<Setting<?>, Optional<?>> overrides =
          Map.of(
              RepositorySettings.S3_CREDENTIALS_FILE, Optional.ofNullable(credentialsFile),
              RepositorySettings.S3_ENDPOINT, Optional.ofNullable(endpoint),
              RepositorySettings.S3_REGION, Optional.ofNullable(region),
              SiteSettings.REMOTE_HBASE_CONFIG, Optional.ofNullable(hbaseConfig));
      Map<String, String> texts = new HashMap<>(getSettings().getTexts());
      overrides.forEach(
          (setting, value) -> value.ifPresent(found -> texts.put(setting.key(), found.toString())));
      // A conditional deletion guards running servers, and a copy has none.
      texts.put(RepositorySettings.S3_CONDITIONAL_DELETE.key(), "false");
      return new Settings(texts);
    }

    private static ObjectStore openStore(URI uri, Settings settings) throws IOException {
      Configuration configuration =
          "hdfs".equalsIgnoreCase(uri.getScheme())
              ? HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG).getConfiguration()
              : new Configuration(false);
      return RepositoryStore.openUnencrypted(uri, settings, configuration);
    }

    private static void showProgress(ProgressLine line, RepositoryCopier.Progress progress) {
      line.update(
          "copied %d of %d tenants"
              .formatted(progress.finishedTenantCount(), progress.tenantCount()),
          progress.copiedBytes());
    }

    private String formatResult(RepositoryCopier.Result result) {
      TextTable table = new TextTable("TENANT", "OUTCOME", "RESTORABLE FROM", "TO");
      for (RepositoryCopier.TenantResult tenant : result.tenants()) {
        table.addRow(tenant.id(), tenant.outcome(), tenant.restorableFrom(), tenant.restorableTo());
      }
      return "%sCopied %d objects (%s) to %s."
          .formatted(
              table, result.copiedObjects(), Units.formatSize(result.copiedBytes()), destination);
    }
  }
}
