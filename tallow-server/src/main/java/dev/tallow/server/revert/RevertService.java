package dev.tallow.server.revert;

import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.KeyedJob;
import dev.tallow.common.work.Notifications;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.revert.HBaseRevertTarget;
import dev.tallow.remote.revert.RevertContext;
import dev.tallow.remote.revert.RevertRunner;
import dev.tallow.remote.revert.RevertStore;
import dev.tallow.remote.revert.Reverts;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.ServerContext;
import dev.tallow.server.recovery.PauseDetector;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs this server's share of the reverts. Only a running one reads the source's configuration. */
public final class RevertService implements Closeable {
  private static final int THREAD_COUNT = 8;

  /** A request for an early seal lapses, so a job that waits for log repeats it. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final ServerContext context;
  private final RevertContext reverts;
  private final RevertRunner runner;
  private final PauseDetector pauses;
  private final KeyedJob<String> passes;
  private @Nullable HBaseSite source;

  /** Starts the service. */
  public RevertService(ServerContext context, ReturnBudget budget, SealRequests seals) {
    this.context = context;
    RevertStore store = new RevertStore(context.storage(), context.catalog());
    reverts =
        new RevertContext(
            context.settings(),
            context.clock(),
            context.ownership(),
            context.storage(),
            context.catalog(),
            store,
            spec -> new HBaseRevertTarget(getSource(), spec, budget));
    pauses = PauseDetector.startDetector(context.tasks());
    runner = new RevertRunner(reverts, seals::add);
    passes = context.tasks().newKeyedJob("revert", THREAD_COUNT, this::advanceJob);
    Job listing =
        context
            .tasks()
            .repeat("revert-listing", () -> Notifications.FALLBACK_INTERVAL, this::wakeOwnedJobs);
    store.getDirectory().subscribe(listing::wake);
    context.stalls().addSource(runner::listStalls);
  }

  public List<Route> listRoutes() {
    return new RevertRoutes(new Reverts(reverts), pauses).listRoutes();
  }

  private void wakeOwnedJobs() throws IOException {
    runner.listOwnedJobs().forEach(passes::wake);
  }

  private void advanceJob(String id) throws IOException {
    boolean hasEnded = false;
    try {
      hasEnded = runner.advanceJob(id);
    } finally {
      if (!hasEnded) {
        passes.wakeAfter(id, RETRY_DELAY);
      }
    }
  }

  private synchronized HBaseSite getSource() {
    if (source == null) {
      source =
          HBaseRevertTarget.deriveSite(
              HBaseSite.load(context.settings().get(), SiteSettings.SOURCE_HBASE_CONFIG));
    }
    return source;
  }

  @Override
  public synchronized void close() throws IOException {
    if (source != null) {
      source.close();
    }
  }
}
