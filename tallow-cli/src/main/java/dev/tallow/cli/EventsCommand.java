package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.EventView;
import dev.tallow.rpc.api.StatusReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow events}. */
@Command(description = "List breaches, re-baselines, missed targets and failures, oldest first.")
final class EventsCommand extends Subcommand {
  @Option(names = "--tenant", paramLabel = "T", description = "Only this tenant's events.")
  @Nullable String tenant;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The newest N events (default ${DEFAULT-VALUE}).")
  int limit = StatusReader.DEFAULT_EVENT_LIMIT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new ConfigException("--limit is " + limit + "; expected a positive whole number");
    }
    StatusReader reader = FallbackReader.newStatusReader(getSettings());
    StatusReader.EventList list = reader.readEvents(tenant, limit);
    if (tenant != null && list.events().isEmpty() && list.problems().isEmpty()) {
      // Fails for a misspelt name, which must not look like a tenant without events.
      reader.readStatus(tenant);
    }
    list.problems()
        .forEach(problem -> System.err.println("tallow: events are missing because " + problem));
    print(list.events(), () -> formatEvents(list.events()));
    return list.isComplete() ? 0 : TallowCommand.FAILURE;
  }

  static String formatEvents(List<EventView> events) {
    TextTable table = new TextTable("TIME", "TYPE", "TENANT", "MESSAGE");
    for (EventView event : events) {
      String range =
          event.gapTo() == null
              ? ""
              : " (lost: "
                  + (event.gapFrom() == null ? "everything up" : Times.formatTime(event.gapFrom()))
                  + " to "
                  + Times.formatTime(event.gapTo())
                  + ")";
      table.addRow(event.time(), event.type(), event.tenant(), event.message() + range);
    }
    return events.isEmpty() ? "No events." : table.toString();
  }
}
