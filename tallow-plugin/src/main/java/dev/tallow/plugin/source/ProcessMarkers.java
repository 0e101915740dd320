package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Markers under HBase's root directory that tell which processes ran, and which had the plugin. */
public final class ProcessMarkers {
  private static final String STARTS = "starts/";
  private static final String MASTERS = "masters/";

  private final RecordDirectory records;

  public ProcessMarkers(Configuration configuration) throws IOException {
    Path root = new Path(CommonFSUtils.getRootDir(configuration), ".tallow");
    this.records = new RecordDirectory(root, configuration);
  }

  /** Records that a RegionServer has the plugin. It has no WAL yet, and no final host name. */
  void addStart(ServerName server) throws IOException {
    records.createMarker(getStartName(server));
  }

  /** Whether the server started with the plugin, and has not marked itself covered in the spool. */
  public boolean hasStart(ServerName server) throws IOException {
    return records.exists(getStartName(server));
  }

  public void removeStart(ServerName server) throws IOException {
    records.delete(getStartName(server));
  }

  private static String getStartName(ServerName server) {
    return STARTS + server.getPort() + "," + server.getStartCode();
  }

  /** Records that {@code master} is active, and far enough in its start to run DDL. */
  void addActiveMaster(String master) throws IOException {
    records.createMarker(MASTERS + master);
  }

  Set<String> listActiveMasters() throws IOException {
    return records.listNames(MASTERS);
  }

  void removeActiveMaster(String master) throws IOException {
    records.delete(MASTERS + master);
  }
}
