package dev.tallow.cli;

import dev.tallow.operations.status.Status;
import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.EventView;
import dev.tallow.rpc.api.StatusReader;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tallow explain}. */
@Command(description = "Show why a tenant is in its state, and what to do next.")
final class ExplainCommand extends Subcommand {
  private static final int EVENT_COUNT = 5;

  @Parameters(paramLabel = "TENANT")
  String tenant;

  private record Explanation(Status.Tenant tenant, List<String> problems, List<EventView> events) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    StatusReader reader = FallbackReader.newStatusReader(getSettings());
    Status status = reader.readStatus(tenant);
    Status.Tenant found = status.tenants().get(0);
    List<EventView> events = reader.readEvents(tenant, EVENT_COUNT).events();
    TextTable table =
        new TextTable()
            .addRow("Tenant", found.id())
            .addRow("State", found.state())
            .addRow("Cause", found.cause())
            .addRow("Next step", found.nextStep())
            .addRow("Back in target in", TextTable.formatSeconds(found.inTargetSeconds()))
            .addRow("Caught up in", TextTable.formatSeconds(found.catchUpSeconds()))
            .addRow("Restorable from", found.restorableFrom())
            .addRow("Restorable to", found.restorableTo());
    for (Status.Consumer consumer : found.consumers()) {
      table.addRow(
          "Consumer " + consumer.name(),
          consumer.state()
              + (consumer.watermark() == null
                  ? ""
                  : " at " + Times.formatTime(consumer.watermark())));
    }
    print(
        new Explanation(found, status.problems(), events),
        () ->
            StatusCommand.formatSummary(status)
                + "\n"
                + table
                + "\n"
                + EventsCommand.formatEvents(events));
    return 0;
  }
}
