package dev.tallow.source.sequence;

import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** What HBase's root directory says about all tenants, whatever the spool holds. */
record NamespaceListing(
    Set<String> namespaces,
    Set<String> recordedTenants,
    Map<String, Long> modeVersions,
    Map<String, Long> siteRecordVersions) {
  static final NamespaceListing EMPTY =
      new NamespaceListing(Set.of(), Set.of(), Map.of(), Map.of());

  static NamespaceListing readListing(WalSource source) throws IOException {
    return new NamespaceListing(
        source.listTenants(),
        source.listRecordedTenants(),
        source.listModeVersions(),
        source.getSiteRecords().listVersions());
  }
}
