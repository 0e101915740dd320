package dev.tallow.cli;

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

  /** Returns once each has ended. */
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
    return views.values().stream().anyMatch(view -> view.state() == State.CANCELLED);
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
            timeout.toMillis() + "ms",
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
                List<SwitchoverView> pending = listPending();
                pending.stream()
                    .findFirst()
                    .ifPresent(first -> progress.update(describeProgress(first, pending.size())));
                return pending.isEmpty() ? Optional.of(views) : Optional.empty();
              },
              () -> "");
    }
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
