package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.LinkCapacity;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.plan.TableSampler;
import dev.tallow.hbase.plan.WriteSampler;
import dev.tallow.operations.plan.TenantUsage;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.rpc.api.HttpSiteReader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Collects the input of a plan, from the source cluster and from the repository if Tallow runs. */
final class UsageSurvey {
  private static final Duration DEFAULT_SAMPLE = Duration.ofMinutes(1);
  private static final int SAMPLED_SERVER_COUNT = 16;
  private static final int THREAD_COUNT = 32;

  private final Settings settings;
  private final Map<String, TenantUsage.LogRates> rates = new HashMap<>();
  private final Map<String, TenantUsage.TableSizes> sizes = new TreeMap<>();
  private final Set<String> removedTenants = new HashSet<>();
  private @Nullable LinkCapacity capacity;
  private long uncapturedWalBytes;

  UsageSurvey(Settings settings) {
    this.settings = settings;
  }

  @Nullable LinkCapacity getCapacity() {
    return capacity;
  }

  /** Returns the length of the source's WALs before enrolment, and zero after it. */
  long getUncapturedWalBytes() {
    return uncapturedWalBytes;
  }

  /**
   * Samples the source's WALs if {@code sample} is given, or the repository has no recent write.
   */
  List<TenantUsage> measureTenants(@Nullable Duration sample)
      throws IOException, InterruptedException {
    readRepository();
    boolean sampling =
        sample != null || rates.values().stream().allMatch(log -> log.rawRate() == 0);
    try (TaskRunner tasks = new TaskRunner();
        HBaseSite site = HBaseSite.loadInteractive(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
      Executor executor = tasks.newExecutor("plan", THREAD_COUNT);
      if (sampling) {
        Duration duration = Objects.requireNonNullElse(sample, DEFAULT_SAMPLE);
        System.err.println(
            "Sampling the source cluster's writes for "
                + TextTable.formatSeconds(duration.toSeconds()));
        boolean enrolled = !rates.isEmpty();
        WriteSampler sampler = new WriteSampler(site, settings, SAMPLED_SERVER_COUNT);
        rates.clear();
        rates.putAll(sampler.measureRates(duration, executor));
        uncapturedWalBytes = enrolled ? 0 : sampler.measureWalBytes();
      }
      System.err.println("Sampling the source cluster's tables");
      sizes.putAll(new TableSampler(site).measureNamespaces(settings, executor));
    } catch (IOException | ConfigException e) {
      if (sampling) {
        throw e;
      }
      System.err.println(
          "tallow: warning: cannot read the source cluster, so sizes are those of the newest fulls: "
              + e.getMessage());
    }
    sizes.keySet().removeAll(removedTenants);
    return sizes.entrySet().stream()
        .map(
            entry ->
                new TenantUsage(
                    entry.getKey(),
                    rates.getOrDefault(entry.getKey(), TenantUsage.LogRates.IDLE),
                    entry.getValue()))
        .toList();
  }

  private void readRepository() throws InterruptedException {
    RemoteReport report;
    try {
      report = HttpSiteReader.ofRemote(settings).readReport(null);
    } catch (IOException | ConfigException e) {
      System.err.println("Planning from the source cluster alone: " + e.getMessage());
      return;
    }
    report.problems().forEach(problem -> System.err.println("tallow: warning: " + problem));
    capacity = report.link().capacity();
    report
        .selectCurrentTenants()
        .forEach(
            (name, tenant) -> {
              RemoteTenant.Usage usage = tenant.usage();
              if (tenant.removed()) {
                removedTenants.add(name);
              } else if (!tenant.dropped()) {
                rates.put(
                    name,
                    new TenantUsage.LogRates(
                        usage.rawBytesPerSecond(), usage.storedBytesPerSecond()));
                sizes.put(name, new TenantUsage.TableSizes(0, usage.fullBytes(), 0, 0));
              }
            });
  }
}
