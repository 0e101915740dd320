package dev.tallow.cli;

import com.google.common.base.Stopwatch;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.Site;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.SwitchoverView;
import dev.tallow.rpc.api.SwitchoverView.State;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Requests the switchovers of one command, waits for them, and prints their results. */
final class SwitchoverRun {
  static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);
  private static final String PATH = "/v1/tenants/%s/standby/switchover";

  /** The servers cancel an activation 5 s after the timeout, and must then undo the drain. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(20);

  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final Map<String, SwitchoverView> views = new TreeMap<>();
  private final Subcommand command;
  private final Site target;
  private final Duration timeout;
  private final DryRunOption dryRun;
  private final List<String> failures;

  /** Adds to {@code failures}, and prints them at the end. */
  SwitchoverRun(
      Subcommand command,
      Site target,
      Duration timeout,
      DryRunOption dryRun,
      List<String> failures) {
    this.command = command;
    this.target = target;
    this.timeout = timeout;
    this.dryRun = dryRun;
    this.failures = failures;
  }

  /** Returns once each has ended, or is overdue. */
  void switchTenants(List<String> tenants) throws IOException, InterruptedException {
    List<String> pending = new ArrayList<>(tenants);
    try {
      new Poller(dryRun.isSet ? Duration.ZERO : timeout)
          .poll(
              () -> {
                requestSwitchovers(pending, tenants.size() == 1);
                return Optional.of(views);
              },
              () -> "no server accepted the request of " + pending);
    } catch (IOException e) {
      if (views.isEmpty()) {
        throw e;
      }
      failures.add(e.getMessage());
    }
    if (!dryRun.isSet) {
      waitForSwitchovers();
    }
  }

  boolean hasFailed() {
    return !dryRun.isSet
        && views.values().stream().anyMatch(view -> view.state() != State.COMPLETE);
  }

  /** Returns the exit code. */
  int printResults() throws IOException {
    TextTable table =
        new TextTable("TENANT", "STATE", "PRIMARY SITE", "TERM", "WRITES STOPPED FOR");
    for (SwitchoverView view : views.values()) {
      Long stopMillis = view.writeStopMillis();
      table.addRow(
          view.tenant(),
          view.state() == State.PREPARING && dryRun.isSet ? "would switch over" : view.state(),
          view.primarySite(),
          view.term(),
          stopMillis == null ? null : String.format(Locale.ROOT, "%.1f s", stopMillis / 1000.0));
      if (view.state() == State.CANCELLED) {
        failures.add(
            "the switchover of tenant %s was cancelled, and the %s site is primary: %s"
                .formatted(view.tenant(), view.primarySite(), view.message()));
      } else if (!view.state().hasEnded() && !dryRun.isSet) {
        failures.add(
            "the switchover of tenant %s has not ended by its timeout, and goes on; it was last %s%s. Run this command again to wait for it. If a site is lost, run 'tallow standby promote %1$s --to SITE' for the other"
                .formatted(
                    view.tenant(),
                    view.state(),
                    view.message() == null ? "" : ": " + view.message()));
      }
    }
    command.print(views.values(), () -> dryRun.getPrefix() + table);
    failures.forEach(failure -> System.err.println("tallow: " + failure));
    return failures.isEmpty() ? 0 : TallowCommand.FAILURE;
  }

  /** Removes from {@code pending} the tenants whose request is accepted or refused. */
  private void requestSwitchovers(List<String> pending, boolean isOnlyTenant)
      throws IOException, InterruptedException {
    ApiException retryableFailure = null;
    for (String name : List.copyOf(pending)) {
      try {
        requestSwitchover(name);
        pending.remove(name);
      } catch (ApiException e) {
        if (isOnlyTenant) {
          throw e;
        } else if (e.getStatusCode() == ApiException.UNAVAILABLE) {
          retryableFailure = e;
        } else {
          failures.add(e.getMessage());
          pending.remove(name);
        }
      }
    }
    if (retryableFailure != null) {
      throw retryableFailure;
    }
  }

  private void requestSwitchover(String name) throws IOException, InterruptedException {
    String path =
        ApiClient.formatPath(
            PATH + "?to=%s&timeout=%s&dry_run=%s",
            name,
            target,
            Math.max(1, timeout.minus(stopwatch.elapsed()).toMillis()) + "ms",
            dryRun.isSet);
    views.put(
        name,
        command
            .getRemoteApi()
            .post(path, Map.of(), ApiClient.DEFAULT_TIMEOUT, SwitchoverView.class));
  }

  /** The servers enforce the timeout, until the target may be writable. */
  private void waitForSwitchovers() throws IOException, InterruptedException {
    ApiClient api = command.getRemoteApi();
    try (ProgressLine progress = new ProgressLine()) {
      new Poller(null)
          .poll(
              () -> {
                try {
                  refreshViews(api);
                } catch (IOException | ApiException e) {
                  if (!hasElapsed(timeout)) {
                    throw e;
                  }
                  failures.add(e.getMessage());
                  return Optional.of(views);
                }
                List<SwitchoverView> pending = listPending();
                pending.stream()
                    .findFirst()
                    .ifPresent(first -> progress.update(describeProgress(first, pending.size())));
                return pending.stream().allMatch(this::isOverdue)
                    ? Optional.of(views)
                    : Optional.empty();
              },
              () -> "");
    }
  }

  private void refreshViews(ApiClient api) throws IOException, InterruptedException {
    for (SwitchoverView known : listPending()) {
      SwitchoverView view =
          api.get(ApiClient.formatPath(PATH, known.tenant()), SwitchoverView.class);
      if (!Objects.equals(view.deadline(), known.deadline())) {
        throw new RefusedException(
            "another request has replaced the switchover of tenant %s; run 'tallow status %1$s'"
                .formatted(known.tenant()));
      }
      views.put(known.tenant(), view);
    }
  }

  /** An activation without a failure reopens as many regions as the drain, which has fitted. */
  private boolean isOverdue(SwitchoverView view) {
    boolean isActivating = view.state() == State.ACTIVATING && view.message() == null;
    return hasElapsed(isActivating ? timeout.multipliedBy(2) : timeout);
  }

  private boolean hasElapsed(Duration limit) {
    return stopwatch.elapsed().compareTo(limit.plus(CANCELLATION_TIMEOUT)) > 0;
  }

  private List<SwitchoverView> listPending() {
    return views.values().stream().filter(view -> !view.state().hasEnded()).toList();
  }

  private String describeProgress(SwitchoverView view, int pendingCount) {
    return (views.size() > 1 ? pendingCount + " tenants remain; " : "")
        + view.tenant()
        + " is "
        + view.state()
        + (view.message() == null ? "" : ": " + view.message());
  }
}
