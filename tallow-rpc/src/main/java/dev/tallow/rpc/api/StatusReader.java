package dev.tallow.rpc.api;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.status.EventMerger;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.operations.status.SourceReport;
import dev.tallow.operations.status.Status;
import dev.tallow.operations.status.StatusMerger;
import dev.tallow.operations.status.TenantScope;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads both sites concurrently and merges what arrives. It fails only if both are unreachable. */
public record StatusReader(
    SiteReader<SourceReport> source, SiteReader<RemoteReport> remote, Settings settings) {
  public static final int DEFAULT_EVENT_LIMIT = 1000;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Once one site has answered, the wait for the other, whose storage may hang. */
  private static final Duration SECOND_SITE_TIMEOUT = Duration.ofSeconds(12);

  /**
   * Longer, because a list without one site's events is a failure, and a direct read starts an HDFS
   * client.
   */
  private static final Duration SECOND_SITE_EVENTS_TIMEOUT = Duration.ofSeconds(40);

  private record Results<S, R>(@Nullable S source, @Nullable R remote, List<String> problems) {}

  /** Events, oldest first, with the reason if one site's are missing. */
  public record EventList(List<EventView> events, List<String> problems) {
    /** Whether no site and no commit log was unreadable. */
    public boolean isComplete() {
      return problems.isEmpty()
          && events.stream()
              .noneMatch(event -> Event.Type.parse(event.type()) == Event.Type.UNREADABLE);
    }

    /** Appends an event for each site whose events are missing. */
    List<EventView> listWithProblems() {
      return Stream.concat(
              events.stream(),
              problems.stream()
                  .map(
                      problem ->
                          EventView.of(Event.ofUnreadable(System.currentTimeMillis(), problem))))
          .toList();
    }
  }

  /** Lists the routes that both kinds of process serve; {@code site} is source or remote. */
  public static List<Route> listRoutes(String site, Supplier<StatusReader> readers) {
    Function<ApiRequest, StatusReader> both =
        request ->
            request.findScope().map(tenant -> readers.get().restrict(tenant)).orElseGet(readers);
    Function<ApiRequest, SiteReader<?>> local =
        both.andThen(reader -> site.equals("source") ? reader.source() : reader.remote());
    return Stream.of(
            Route.ofGet(
                "/v1/status",
                request ->
                    request.isSet("all")
                        ? both.apply(request)
                            .readStatusWithDeparted(request.findParameter("tenant"))
                        : both.apply(request).readStatus(request.findParameter("tenant")),
                "tenant",
                "all"),
            Route.ofGet(
                "/v1/events",
                request ->
                    both.apply(request)
                        .readEvents(request.findParameter("tenant"), getLimit(request))
                        .listWithProblems(),
                "tenant",
                "limit"),
            Route.ofGet(
                "/v1/" + site + "/report",
                request -> local.apply(request).readReport(request.findParameter("tenant")),
                "tenant"),
            Route.ofGet(
                "/v1/" + site + "/events",
                request ->
                    local
                        .apply(request)
                        .readEvents(request.findParameter("tenant"), getLimit(request)),
                "tenant",
                "limit"))
        .map(route -> route.withAccess(Route.Access.TENANT))
        .toList();
  }

  private StatusReader restrict(TenantId tenant) {
    TenantScope scope = new TenantScope(tenant);
    return new StatusReader(scope.restrictSource(source), scope.restrictRemote(remote), settings);
  }

  private static int getLimit(ApiRequest request) {
    return request.parseParameter("limit", Units::parseCount, DEFAULT_EVENT_LIMIT);
  }

  /** Omits dropped and removed tenants, unless {@code tenant} names one. */
  public Status readStatus(@Nullable String tenant) throws IOException, InterruptedException {
    Status status = readStatusWithDeparted(tenant);
    return tenant == null ? status.withoutDepartedTenants() : status;
  }

  private Status readStatusWithDeparted(@Nullable String tenant)
      throws IOException, InterruptedException {
    Results<SourceReport, RemoteReport> reports =
        readBoth(
            () -> source.readReport(tenant), () -> remote.readReport(tenant), SECOND_SITE_TIMEOUT);
    Status status =
        StatusMerger.mergeReports(
            reports.source(),
            reports.remote(),
            tenant,
            reports.problems(),
            settings,
            System.currentTimeMillis());
    if (tenant != null && status.tenants().isEmpty()) {
      throw status.problems().isEmpty()
          ? ApiException.ofUnknownTenant(tenant)
          : new ApiException(
              ApiException.UNAVAILABLE,
              "found no report on tenant " + tenant + ": " + String.join("; ", status.problems()));
    }
    return status;
  }

  public EventList readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException {
    Results<List<Event>, List<Event>> events =
        readBoth(
            () -> source.readEvents(tenant, limit),
            () -> remote.readEvents(tenant, limit),
            SECOND_SITE_EVENTS_TIMEOUT);
    List<Event> sourceEvents = Objects.requireNonNullElse(events.source(), List.of());
    List<Event> remoteEvents = Objects.requireNonNullElse(events.remote(), List.of());
    // A list that limit truncated may lack the start of a gap.
    if (events.remote() != null && remoteEvents.size() < limit) {
      sourceEvents = trimEvictions(tenant, sourceEvents, remoteEvents);
    }
    List<Event> merged = EventMerger.mergeEvents(sourceEvents, remoteEvents, limit);
    return new EventList(merged.stream().map(EventView::of).toList(), events.problems());
  }

  private List<Event> trimEvictions(
      @Nullable String tenant, List<Event> sourceEvents, List<Event> remoteEvents)
      throws InterruptedException {
    if (sourceEvents.stream().noneMatch(EventMerger::isEviction)) {
      return sourceEvents;
    }
    Future<RemoteReport> pending = ApiClient.getThreads().submit(() -> remote.readReport(tenant));
    RemoteReport report = waitForResult("remote", pending, SECOND_SITE_TIMEOUT, new ArrayList<>());
    List<RemoteTenant> tenants = report == null ? List.of() : report.tenants();
    return sourceEvents.stream()
        .map(event -> EventMerger.trimEviction(event, remoteEvents, tenants))
        .toList();
  }

  private static <S, R> Results<S, R> readBoth(
      Callable<S> readSource, Callable<R> readRemote, Duration secondSiteTimeout)
      throws IOException, InterruptedException {
    CountDownLatch answered = new CountDownLatch(1);
    Future<S> sourceResult = submit(readSource, answered);
    Future<R> remoteResult = submit(readRemote, answered);
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!answered.await(50, TimeUnit.MILLISECONDS)) {
      if ((sourceResult.isDone() && remoteResult.isDone()) || System.nanoTime() > deadline) {
        break;
      }
    }
    List<String> problems = new ArrayList<>();
    S source = waitForResult("source", sourceResult, secondSiteTimeout, problems);
    R remote = waitForResult("remote", remoteResult, secondSiteTimeout, problems);
    if (source == null && remote == null) {
      throw new IOException(String.join("; ", problems));
    }
    return new Results<>(source, remote, problems);
  }

  private static <T> Future<T> submit(Callable<T> read, CountDownLatch answered) {
    return ApiClient.getThreads()
        .submit(
            () -> {
              T result = read.call();
              answered.countDown();
              return result;
            });
  }

  private static <T> @Nullable T waitForResult(
      String site, Future<T> result, Duration timeout, List<String> problems)
      throws InterruptedException {
    try {
      return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      problems.add(
          "the "
              + site
              + " site is unreachable: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    } catch (TimeoutException e) {
      problems.add("the " + site + " site did not answer in time; check its HDFS");
    }
    return null;
  }
}
