package dev.tallow.cli;

import com.google.common.base.CharMatcher;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.AuditView;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow audit}. */
@Command(description = "List who changed what, and who was denied, at both sites, oldest first.")
final class AuditCommand extends Subcommand {
  @Option(names = "--until", paramLabel = "T", description = "Only entries up to this time.")
  @Nullable Instant until;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The newest N entries (default ${DEFAULT-VALUE}).")
  int limit = AuditView.DEFAULT_LIMIT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path =
        "/v1/audit?limit=" + limit + (until == null ? "" : "&until=" + until.toEpochMilli());
    List<AuditView> entries = new ArrayList<>();
    int exitCode = 0;
    for (ApiClient site : List.of(getRemoteApi(), getSourceApi())) {
      try {
        entries.addAll(List.of(site.get(path, AuditView[].class)));
      } catch (IOException e) {
        System.err.println("tallow: one site's entries are missing because " + e.getMessage());
        exitCode = TallowCommand.FAILURE;
      }
    }
    entries.sort(Comparator.comparing(AuditView::time));
    List<AuditView> newest = entries.subList(Math.max(0, entries.size() - limit), entries.size());
    TextTable table = new TextTable("TIME", "SITE", "ACTOR", "ADDRESS", "STATUS", "REQUEST");
    for (AuditView entry : newest) {
      String request = entry.request() + (entry.body().equals("{}") ? "" : " " + entry.body());
      table.addRow(
          entry.time(),
          entry.site(),
          entry.actor(),
          entry.address(),
          entry.statusCode(),
          CharMatcher.javaIsoControl().replaceFrom(request, ' '));
    }
    print(newest, table::toString);
    return exitCode;
  }
}
