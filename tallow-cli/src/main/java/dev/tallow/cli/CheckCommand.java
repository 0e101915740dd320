package dev.tallow.cli;

import com.google.common.xml.XmlEscapers;
import dev.tallow.cli.install.Finding;
import dev.tallow.cli.install.RemoteCheck;
import dev.tallow.cli.install.SiteCheck;
import dev.tallow.cli.install.SourceCheck;
import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow check}. */
@Command(description = "Test an installation against its clusters. Needs no running daemon.")
final class CheckCommand extends Subcommand {
  enum SiteName {
    SOURCE,
    REMOTE
  }

  @Option(
      names = "--site",
      paramLabel = "source|remote",
      description = "Test one site (default: each whose hbase-config directory is on this host).")
  @Nullable SiteName site;

  /** The outcome; {@code hbaseSite} has each site's required properties. */
  record Result(
      boolean ok,
      List<Finding> checks,
      Map<String, Map<String, String>> hbaseSite,
      List<String> uncheckedSites) {}

  @Override
  public Integer call() throws IOException {
    List<Finding> findings = new ArrayList<>();
    Map<String, Map<String, String>> properties = new LinkedHashMap<>();
    List<String> uncheckedSites = new ArrayList<>();
    for (SiteName name : SiteName.values()) {
      SiteCheck check =
          name == SiteName.SOURCE ? new SourceCheck(getSettings()) : new RemoteCheck(getSettings());
      if (site == null ? check.isLocal() : site == name) {
        SiteCheck.Report report = check.buildReport();
        findings.addAll(report.findings());
        properties.put(report.site(), report.hbaseSite());
      } else {
        uncheckedSites.add(name.name().toLowerCase(Locale.ROOT));
      }
    }
    if (findings.isEmpty()) {
      throw new ConfigException(
          "neither source.hbase-config nor remote.hbase-config names a directory on this host; set this site's");
    }
    long failureCount =
        findings.stream().filter(finding -> finding.result() == Finding.Result.FAILED).count();
    Result result = new Result(failureCount == 0, findings, properties, uncheckedSites);
    print(result, () -> formatResult(result));
    if (!result.ok()) {
      System.err.println("tallow: " + failureCount + " of " + findings.size() + " checks failed");
    }
    return result.ok() ? 0 : TallowCommand.FAILURE;
  }

  private static String formatResult(Result result) {
    StringBuilder text = new StringBuilder();
    for (Finding finding : result.checks()) {
      text.append(
          "%-8s %-7s %-14s %s%n"
              .formatted(finding.result(), finding.site(), finding.name(), finding.message()));
    }
    result
        .hbaseSite()
        .forEach(
            (siteName, properties) -> {
              text.append(
                  "\nhbase-site.xml of each master and RegionServer at the "
                      + siteName
                      + " site:\n");
              properties.forEach(
                  (key, value) ->
                      text.append(
                          "  <property><name>%s</name><value>%s</value></property>%n"
                              .formatted(key, XmlEscapers.xmlContentEscaper().escape(value))));
            });
    for (String siteName : result.uncheckedSites()) {
      text.append("\nThe " + siteName + " site was not checked; run 'tallow check' there too.\n");
    }
    return text.toString();
  }
}
