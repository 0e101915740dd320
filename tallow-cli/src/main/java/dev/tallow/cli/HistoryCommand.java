package dev.tallow.cli;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HistoryView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow history}. All servers read slices of the range, which are printed in order. */
@Command(
    description = "Show a row at one time, and each later change, without a restore.",
    sortOptions = false)
final class HistoryCommand extends Subcommand {
  private static final int REQUESTS_PER_SERVER = 2;

  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Option(names = "--table", required = true, paramLabel = "NAME")
  String table;

  @Option(
      names = "--row",
      required = true,
      paramLabel = "KEY",
      description = "Write other bytes than ASCII as \\xNN.")
  String row;

  @Option(
      names = "--from",
      paramLabel = "T1",
      description = "The start (default: that of the newest restorable window).")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "T2", description = "The end (default: the end of the log).")
  @Nullable Instant to;

  /** The output of {@code --json}; see {@link HistoryView}. */
  record Result(
      String tenant,
      Instant from,
      Instant to,
      @Nullable List<HistoryView.CellView> cells,
      boolean cellsTruncated,
      List<HistoryView.Change> changes) {}

  private record Slice(Instant from, Instant to) {}

  private final List<HistoryView.Change> changes = new ArrayList<>();
  private long changeCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HistoryView first =
        requestSlice(getRemoteApi(), tenant, new HistoryView.Request(table, row, from, to, false));
    printText(formatState(first));
    addChanges(first);
    Instant end = first.remaining().stream().reduce(first.to(), (earlier, later) -> later);
    if (!first.remaining().isEmpty()) {
      readRemaining(first, end);
    }
    print(
        new Result(
            first.tenant(), first.from(), end, first.cells(), first.cellsTruncated(), changes),
        () -> "%d changes up to %s.".formatted(changeCount, Times.formatTime(end)));
    return 0;
  }

  private void readRemaining(HistoryView first, Instant end) throws IOException {
    List<ApiClient> servers = openServers();
    Deque<Slice> unsent = listSlices(first);
    Deque<Future<HistoryView>> pending = new ArrayDeque<>();
    int maxPendingCount = REQUESTS_PER_SERVER * servers.size();
    try (TaskRunner tasks = new TaskRunner();
        ProgressLine progress = new ProgressLine()) {
      Executor executor = tasks.newExecutor("history", maxPendingCount);
      Iterator<ApiClient> rotation = Iterators.cycle(servers);
      Function<Slice, Future<HistoryView>> send =
          slice -> {
            ApiClient server = rotation.next();
            var request = new HistoryView.Request(table, row, slice.from(), slice.to(), true);
            return IoFutures.call(() -> requestSlice(server, first.tenant(), request), executor);
          };
      while (!unsent.isEmpty() || !pending.isEmpty()) {
        while (!unsent.isEmpty() && pending.size() < maxPendingCount) {
          pending.add(send.apply(unsent.remove()));
        }
        HistoryView slice = IoFutures.getResult(pending.remove());
        // A slice with too many changes has a rest, which precedes the other slices.
        listSlices(slice)
            .descendingIterator()
            .forEachRemaining(rest -> pending.push(send.apply(rest)));
        progress.close();
        addChanges(slice);
        progress.update(
            "read %d%% of the range"
                .formatted(
                    100
                        * Duration.between(first.from(), slice.to()).toMillis()
                        / Duration.between(first.from(), end).toMillis()));
      }
    }
  }

  /** Returns a client for each server, which tries that one first. */
  private List<ApiClient> openServers() {
    List<String> urls = new ArrayList<>(getSettings().get(ApiSettings.REMOTE_URLS));
    List<ApiClient> servers = new ArrayList<>();
    for (int count = 0; count < urls.size(); count++) {
      Collections.rotate(urls, 1);
      Map<String, String> texts = new HashMap<>(getSettings().getTexts());
      texts.put(ApiSettings.REMOTE_URLS.key(), String.join(",", urls));
      servers.add(new ApiClient(new Settings(texts), ApiSettings.REMOTE_URLS));
    }
    return servers;
  }

  private static Deque<Slice> listSlices(HistoryView view) {
    Deque<Slice> slices = new ArrayDeque<>();
    for (Instant end : view.remaining()) {
      slices.add(new Slice(slices.isEmpty() ? view.to() : slices.getLast().to(), end));
    }
    return slices;
  }

  /** The request changes nothing, so it is repeated at another server if its own dies. */
  private static HistoryView requestSlice(ApiClient api, String tenant, HistoryView.Request request)
      throws IOException, InterruptedException {
    String path = ApiClient.formatPath("/v1/tenants/%s/history", tenant);
    try {
      return api.post(path, request, RestoreCommand.SUBMIT_TIMEOUT, HistoryView.class);
    } catch (IOException | ApiException e) {
      if (e instanceof ApiException refusal
          && refusal.getStatusCode() != ApiException.UNAVAILABLE) {
        throw refusal;
      }
      // Another server takes over, or this one finishes its other large responses.
      return new Poller(ApiClient.DEFAULT_TIMEOUT)
          .poll(
              () ->
                  Optional.of(
                      api.post(path, request, RestoreCommand.SUBMIT_TIMEOUT, HistoryView.class)),
              () -> "no server returned the history");
    }
  }

  private void addChanges(HistoryView slice) {
    changeCount += slice.changes().size();
    if (getRoot().json) {
      changes.addAll(slice.changes());
    }
    printText(
        slice.changes().stream().map(HistoryCommand::formatChange).collect(Collectors.joining()));
  }

  private void printText(String text) {
    if (!getRoot().json) {
      System.out.print(text);
      System.out.flush();
    }
  }

  private static String formatState(HistoryView view) {
    List<HistoryView.CellView> cells = view.cells();
    String time = Times.formatTime(view.from());
    if (cells == null) {
      return "%s  the row is unknown, because this time is not restorable%n".formatted(time);
    }
    return "%s  the row has %s%d cells%n%s"
        .formatted(
            time, view.cellsTruncated() ? "more than " : "", cells.size(), formatCells(cells));
  }

  private static String formatChange(HistoryView.Change change) {
    return "%s  %s%s%n%s"
        .formatted(
            Times.formatTime(change.time()),
            Ascii.toLowerCase(change.type().name()),
            change.endTime() == null ? "" : " until " + Times.formatTime(change.endTime()),
            formatCells(change.cells()));
  }

  private static String formatCells(List<HistoryView.CellView> cells) {
    StringBuilder text = new StringBuilder();
    for (HistoryView.CellView cell : cells) {
      text.append(
          "    %s %s:%s timestamp=%d%s%s%n"
              .formatted(
                  Ascii.toLowerCase(cell.type().name()),
                  cell.family(),
                  cell.qualifier(),
                  cell.timestamp(),
                  cell.value() == null ? "" : " value=" + cell.value(),
                  cell.valueTruncated() ? "..." : ""));
    }
    return text.toString();
  }
}
