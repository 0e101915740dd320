package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.Units;
import dev.tallow.common.crypto.SeedKey;
import dev.tallow.common.full.SeedFiles;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.full.Seeds;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.source.full.SeedExporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.hadoop.hbase.client.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code tallow seed}. */
@Command(
    description = "Move baselines to the remote site on disks.",
    subcommands = {SeedCommand.Export.class, SeedCommand.Import.class})
final class SeedCommand {
  private record Result(List<SeedFiles.Summary> tenants, List<String> problems) {}

  /** What an export and an import share. One tenant's failure does not stop the others. */
  abstract static class Transfer extends Subcommand {
    private static final int MAX_THREAD_COUNT = 16;

    abstract SeedFiles.Summary transferTenant(
        String tenant, Storage seed, Executor executor, LongConsumer progress)
        throws IOException, InterruptedException;

    int transferTenants(List<String> tenants, Path directory)
        throws IOException, InterruptedException {
      Storage seed = Storages.open(new FileObjectStore(directory));
      Result result = new Result(new ArrayList<>(), new ArrayList<>());
      TextTable table = new TextTable("TENANT", "CHUNKS", "SIZE", "WRITTEN", "DAMAGED");
      AtomicLong byteCount = new AtomicLong();
      try (TaskRunner tasks = new TaskRunner();
          ProgressLine line = new ProgressLine()) {
        Executor executor =
            tasks.newExecutor(
                "seed", Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        for (String tenant : tenants) {
          double fraction = (double) tenants.indexOf(tenant) / tenants.size();
          LongConsumer progress =
              bytes -> {
                synchronized (line) {
                  line.update("copying " + tenant, fraction, byteCount.addAndGet(bytes));
                }
              };
          try {
            SeedFiles.Summary summary = transferTenant(tenant, seed, executor, progress);
            result.tenants().add(summary);
            summary
                .problems()
                .forEach(problem -> result.problems().add("tenant " + tenant + ": " + problem));
            table.addRow(
                summary.tenant(),
                summary.chunkCount(),
                Units.formatSize(summary.storedBytes()),
                Units.formatSize(summary.writtenBytes()),
                summary.problems().size());
          } catch (IOException | ApiException | RefusedException e) {
            result
                .problems()
                .add(
                    "tenant %s is incomplete: %s; repeat the command to continue"
                        .formatted(tenant, e.getMessage()));
          }
        }
      }
      print(result, table::toString);
      result.problems().forEach(problem -> System.err.println("tallow: " + problem));
      if (result.tenants().stream().anyMatch(summary -> !summary.problems().isEmpty())) {
        System.err.println(
            "tallow: damaged files were skipped; the rest of the seed is usable, and rows that it lacks cross the link");
      }
      return result.problems().isEmpty() ? 0 : TallowCommand.FAILURE;
    }
  }

  /** {@code tallow seed export}. */
  @Command(
      name = "export",
      description = "At the source: write encrypted baselines to a directory. Repeat it to resume.")
  static final class Export extends Transfer {
    /** Bounds the time for which the snapshot of a killed export pins files. */
    private static final Duration SNAPSHOT_LIFETIME = Duration.ofHours(6);

    @Parameters(arity = "0..1", paramLabel = "TENANT")
    @Nullable String tenantName;

    @Option(names = "--all", description = "Every protected tenant.")
    boolean all;

    @Option(
        names = "--to",
        paramLabel = "DIRECTORY",
        required = true,
        description = "The seed's directory; created if needed.")
    Path directory;

    private @Nullable SnapshotSource source;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (all == (tenantName != null)) {
        throw new ParameterException(spec.commandLine(), "give either TENANT or --all");
      }
      try {
        Files.createDirectories(directory);
      } catch (IOException e) {
        throw new ConfigException("--to " + directory + " is no writable directory: " + e);
      }
      Settings settings = getSettings();
      try (HBaseSite site = HBaseSite.loadInteractive(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
        source = new HBaseSnapshotSource(site, () -> settings, "tallow-seed-", SNAPSHOT_LIFETIME);
        return transferTenants(
            tenantName == null ? listTenants(site) : List.of(tenantName), directory);
      }
    }

    /** Lists the namespaces that the repository has. */
    private List<String> listTenants(HBaseSite site) throws IOException, InterruptedException {
      Set<String> names = new TreeSet<>();
      HttpSiteReader.ofRemote(getSettings())
          .readReport(null)
          .tenants()
          .forEach(tenant -> names.add(TenantId.parse(tenant.key()).name()));
      try (Admin admin = site.getConnection().getAdmin()) {
        names.retainAll(Set.of(admin.listNamespaces()));
      }
      return List.copyOf(names);
    }

    @Override
    SeedFiles.Summary transferTenant(
        String tenant, Storage seed, Executor executor, LongConsumer progress)
        throws IOException, InterruptedException {
      SeedKey key =
          getRemoteApi()
              .post(
                  ApiClient.formatPath("/v1/tenants/%s/seed-key", tenant),
                  Map.of(),
                  ApiClient.DEFAULT_TIMEOUT,
                  SeedKey.class);
      return new SeedExporter(
              Objects.requireNonNull(source),
              new SeedFiles(seed, key),
              getSettings().get(FullSettings.CHUNK_SIZE),
              InstantSource.system(),
              executor,
              progress)
          .exportTenant();
    }
  }

  /** {@code tallow seed import}. */
  @Command(
      name = "import",
      description =
          "At the remote site: verify a seed and copy it into the repository. Repeat it to resume.")
  static final class Import extends Transfer {
    @Parameters(paramLabel = "DIRECTORY")
    Path directory;

    private @Nullable Storage repositoryStorage;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<String> tenants =
          new FileObjectStore(directory)
              .list("").stream()
                  .filter(entry -> entry.directory() && entry.name().contains("@"))
                  .map(ObjectStore.Entry::name)
                  .toList();
      if (tenants.isEmpty()) {
        throw new ConfigException(
            directory + " holds no seed; pass the directory that 'tallow seed export --to' wrote");
      }
      Settings settings = getSettings();
      repositoryStorage =
          RepositoryStore.open(
                  settings,
                  HBaseSite.loadInteractive(settings, SiteSettings.REMOTE_HBASE_CONFIG)
                      .getConfiguration())
              .storage();
      return transferTenants(tenants, directory);
    }

    @Override
    SeedFiles.Summary transferTenant(
        String tenant, Storage seed, Executor executor, LongConsumer progress) throws IOException {
      Storage storage = Objects.requireNonNull(repositoryStorage);
      Repository repository = new Repository(storage, InstantSource.system());
      TenantId id =
          repository
              .findTenant(tenant)
              .orElseThrow(() -> new RefusedException("the repository has no tenant with this id"));
      Seeds seeds = new Seeds(storage, repository.open(id));
      SeedFiles.Summary summary =
          seeds.importSeed(new SeedFiles(seed, seeds.readKey()), executor, progress);
      if (summary.chunkCount() == 0 && !summary.problems().isEmpty()) {
        throw new RefusedException(
            "no file is readable with this repository's key: " + summary.problems().get(0));
      }
      return summary;
    }
  }
}
