package dev.tallow.server.capture;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.TenantLoops;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The namespaces that servers capture from the remote HBase. Not thread-safe. */
final class RemoteSelection {
  /** An exclusion discards the unsent log, and a branch is created after its promotion. */
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private static final String DEFAULT_CAP = "100GB";

  /** The rate by which the shipper sizes its requests, although they cross no link. */
  private static final String BANDWIDTH = "10Gbps";

  private final Map<String, Long> lastListedTimes = new TreeMap<>();

  /**
   * {@code namespaces} are those that clients write at {@code now}, or may write after a
   * switchover.
   */
  void updateNamespaces(Collection<String> namespaces, long now) {
    namespaces.forEach(namespace -> lastListedTimes.put(namespace, now));
    lastListedTimes.values().removeIf(time -> Math.abs(now - time) > RETENTION.toMillis());
  }

  /**
   * Lists the namespaces whose log the catalogs expect from the remote site. HBase no longer lists
   * one that was dropped, and its last writes may still be unsent. An unreadable catalog may expect
   * log too.
   */
  static List<String> listExpectedNamespaces(Catalog catalog) throws IOException {
    List<TenantId> tenants = catalog.listTenants();
    Map<TenantId, Boolean> isExpected =
        TenantLoops.readEach(tenants, tenant -> catalog.findControls(tenant).isCapturedAtRemote());
    return tenants.stream()
        .filter(tenant -> isExpected.getOrDefault(tenant, true))
        .map(TenantId::name)
        .toList();
  }

  boolean isEmpty() {
    return lastListedTimes.isEmpty();
  }

  /** Returns the configuration of an agent whose source is the remote HBase. */
  Settings deriveSettings(Settings server, URI spool) {
    Map<String, String> texts = new HashMap<>(server.getTexts());
    texts.put(SiteSettings.SPOOL.key(), spool.toString());
    texts.put(LinkSettings.BANDWIDTH.key(), BANDWIDTH);
    texts.putIfAbsent(SpoolSettings.CAP.key(), DEFAULT_CAP);
    // HBase allows some characters in a namespace that a pattern does not.
    texts.put(
        SelectionSettings.INCLUDE.key(),
        lastListedTimes.keySet().stream()
            .map(namespace -> namespace.replaceAll("[^\\p{L}\\p{Nd}_]", "?"))
            .collect(Collectors.joining(",")));
    texts.remove(SelectionSettings.EXCLUDE.key());
    return new Settings(texts);
  }
}
