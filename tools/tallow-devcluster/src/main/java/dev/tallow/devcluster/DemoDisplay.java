package dev.tallow.devcluster;

import dev.tallow.devcluster.client.TallowCli;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The demo's output. A terminal gets a table that is redrawn; a file gets a line every few seconds.
 */
final class DemoDisplay {
  private static final int SHOWN_TENANT_COUNT = 8;
  private static final int BAR_WIDTH = 30;
  private static final long LINE_INTERVAL_MILLIS = 5000;

  private final PrintStream output;
  private final boolean terminal;
  private final long targetMillis;
  private final long startTime = System.currentTimeMillis();
  private int stepNumber;
  private int drawnLineCount;
  private long lastLineTime;

  DemoDisplay(PrintStream output, boolean terminal, Duration target) {
    this.output = output;
    this.terminal = terminal;
    targetMillis = target.toMillis();
  }

  void printStep(String title) {
    long seconds = (System.currentTimeMillis() - startTime) / 1000;
    drawnLineCount = 0;
    lastLineTime = 0;
    output.printf(
        "%n%s%n",
        applyStyle(
            "1", "[%d:%02d] %d. %s".formatted(seconds / 60, seconds % 60, ++stepNumber, title)));
  }

  void printResult(String text) {
    drawnLineCount = 0;
    output.println("  " + applyStyle("32", "ok") + "  " + text);
  }

  /**
   * Shows the recovery-point ages of the busiest and the quietest of {@code tenants}, busiest
   * first.
   */
  void printStatus(List<TallowCli.TenantStatus> tenants, String summary) {
    long now = System.currentTimeMillis();
    long[] ages =
        tenants.stream().mapToLong(tenant -> now - tenant.restorableTo()).sorted().toArray();
    String totals =
        "recovery-point age: worst %.1f s, median %.1f s; %d of %d tenants in target"
            .formatted(
                ages[ages.length - 1] / 1e3,
                ages[ages.length / 2] / 1e3,
                LongStream.of(ages).filter(age -> age <= targetMillis).count(),
                ages.length);
    if (!terminal) {
      if (now - lastLineTime >= LINE_INTERVAL_MILLIS) {
        output.println("  " + totals + "; " + summary);
        lastLineTime = now;
      }
      return;
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        applyStyle(
            "2",
            "%-10s %-12s %9s  %s".formatted("TENANT", "STATE", "STANDBY", "RECOVERY-POINT AGE")));
    for (int index = 0; index < tenants.size(); index++) {
      if (index < SHOWN_TENANT_COUNT / 2 || index >= tenants.size() - SHOWN_TENANT_COUNT / 2) {
        lines.add(formatTenant(tenants.get(index), now));
      } else if (index == SHOWN_TENANT_COUNT / 2) {
        lines.add(applyStyle("2", "... " + (tenants.size() - SHOWN_TENANT_COUNT) + " more"));
      }
    }
    lines.addAll(List.of(totals, summary));
    // Line wrapping is off while drawing, so the cursor moves up by exactly the drawn lines.
    output.print(
        (drawnLineCount > 0 ? "\033[" + drawnLineCount + "F" : "")
            + "\033[?7l"
            + lines.stream().map(line -> "  " + line + "\033[K\n").collect(Collectors.joining())
            + "\033[?7h");
    drawnLineCount = lines.size();
  }

  private String formatTenant(TallowCli.TenantStatus tenant, long now) {
    long age = now - tenant.restorableTo();
    String bar =
        "#".repeat((int) Math.max(1, Math.min(BAR_WIDTH, age * BAR_WIDTH / (2 * targetMillis))));
    return "%-10s %-12s %7.1f s  %5.1f s %s"
        .formatted(
            tenant.name(),
            tenant.state(),
            (now - tenant.syncPoint()) / 1e3,
            age / 1e3,
            applyStyle(age <= targetMillis ? "32" : "31", bar));
  }

  private String applyStyle(String code, String text) {
    return terminal ? "\033[" + code + "m" + text + "\033[0m" : text;
  }
}
