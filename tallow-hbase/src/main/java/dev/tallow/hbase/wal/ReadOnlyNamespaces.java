package dev.tallow.hbase.wal;

import com.google.common.collect.Sets;
import dev.tallow.plugin.NamespaceRole;
import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.RoleStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;

/**
 * The namespaces whose writes a site's plugin refuses, because their tenants run at the other site.
 *
 * @param withRole those that a site record makes a standby or fences
 * @param withFence those that only a promotion's marker fences, which the kill switch lifts
 */
public record ReadOnlyNamespaces(Set<String> withRole, Set<String> withFence) {
  /** Reads the site's file system, and returns only members of {@code namespaces}. */
  public static ReadOnlyNamespaces read(Configuration configuration, Set<String> namespaces)
      throws IOException {
    RoleStore roles = new RoleStore(configuration);
    Set<String> withRole = new TreeSet<>();
    for (String namespace : Sets.intersection(roles.listNamespaces(), namespaces)) {
      if (!NamespaceRole.parse(roles.readText(namespace)).admitsClients()) {
        withRole.add(namespace);
      }
    }
    Set<String> withFence = new TreeSet<>();
    if (!new ClusterFlags(configuration).isDisabled()) {
      new SourceFences(configuration).listFences().forEach(fence -> withFence.add(fence.name()));
    }
    withFence.retainAll(Sets.difference(namespaces, withRole));
    return new ReadOnlyNamespaces(withRole, withFence);
  }

  public boolean isEmpty() {
    return withRole.isEmpty() && withFence.isEmpty();
  }

  /** Returns why the source's plugin must stay, and what lets it go; empty if nothing. */
  public Optional<String> describeObstacle() {
    List<String> causes = new ArrayList<>();
    if (!withRole.isEmpty()) {
      causes.add(
          "tenants %s run at the remote site, and without the plugin the source would accept their writes too; run 'tallow standby failback TENANT', or 'tallow standby promote TENANT --to source --offline' to make the source's copy writable as it is"
              .formatted(withRole));
    }
    if (!withFence.isEmpty()) {
      causes.add(
          "tenants %s were promoted, and without the plugin the source would accept their writes again; run 'tallow standby failback TENANT', drop their namespaces at the source, or lift the fences with 'tallow plugin disable'"
              .formatted(withFence));
    }
    return causes.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", causes));
  }
}
