package dev.tallow.cli;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.StatusReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads a site through its API, and directly from its storage when no process answers. */
record FallbackReader<R>(
    SiteReader<R> api, Callable<SiteReader<R>> storage, UnaryOperator<R> markOffline)
    implements SiteReader<R> {
  static StatusReader newStatusReader(Settings settings) {
    return new StatusReader(
        new FallbackReader<>(
            HttpSiteReader.ofSource(settings),
            () -> OfflineSites.openSource(settings),
            report -> report.withProblem("no agent answers; the spool was read directly")),
        new FallbackReader<>(
            HttpSiteReader.ofRemote(settings),
            () -> OfflineSites.openRemote(settings),
            report -> report.withProblem("no server answers; the repository was read directly")),
        settings);
  }

  @FunctionalInterface
  private interface Read<R, T> {
    T apply(SiteReader<R> reader) throws IOException, InterruptedException;
  }

  @Override
  public R readReport(@Nullable String tenant) throws IOException, InterruptedException {
    return read(reader -> reader.readReport(tenant), markOffline);
  }

  @Override
  public List<Event> readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException {
    return read(reader -> reader.readEvents(tenant, limit), UnaryOperator.identity());
  }

  private <T> T read(Read<R, T> read, UnaryOperator<T> onFallback)
      throws IOException, InterruptedException {
    try {
      return read.apply(api);
    } catch (IOException apiFailure) {
      try {
        return onFallback.apply(read.apply(storage.call()));
      } catch (Exception storageFailure) {
        apiFailure.addSuppressed(storageFailure);
        throw apiFailure;
      }
    }
  }
}
