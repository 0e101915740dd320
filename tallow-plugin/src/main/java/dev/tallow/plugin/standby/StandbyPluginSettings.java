package dev.tallow.plugin.standby;

import java.util.Map;

/** The properties that the remote site's hbase-site.xml needs. */
public final class StandbyPluginSettings {
  private StandbyPluginSettings() {}

  public static Map<String, String> getProperties() {
    return Map.of(
        "hbase.coprocessor.master.classes", StandbyMasterObserver.class.getName(),
        "hbase.coprocessor.regionserver.classes", StandbyRegionServerObserver.class.getName(),
        "hbase.coprocessor.region.classes", StandbyRegionObserver.class.getName());
  }
}
