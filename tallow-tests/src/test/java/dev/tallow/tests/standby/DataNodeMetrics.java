package dev.tallow.tests.standby;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/** Reads counters of the test cluster's DataNodes. */
final class DataNodeMetrics {
  private DataNodeMetrics() {}

  static long countDiskSyncs(Configuration configuration) throws IOException {
    long syncCount = 0;
    var fileSystem = (DistributedFileSystem) CommonFSUtils.getRootDirFileSystem(configuration);
    for (DatanodeInfo node : fileSystem.getDataNodeStats()) {
      URI uri =
          URI.create(
              "http://"
                  + node.getInfoAddr()
                  + "/jmx?qry=Hadoop:service=DataNode,name=DataNodeActivity*");
      try (var input = uri.toURL().openStream()) {
        syncCount += new ObjectMapper().readTree(input).findValue("FsyncCount").asLong();
      }
    }
    return syncCount;
  }
}
