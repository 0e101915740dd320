package dev.tallow.hbase;

import dev.tallow.plugin.source.HoldMarkers;
import dev.tallow.remote.catalog.HoldRecords;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;

/** Stores {@link HoldRecords.Markers} in one directory under HBase's root directory. */
public final class HBaseHoldMarkers extends HoldMarkers implements HoldRecords.Markers {
  public HBaseHoldMarkers(Configuration configuration, String directory) throws IOException {
    super(configuration, directory);
  }
}
