package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import dev.tallow.plugin.StoreFileContent;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.regionserver.StoreUtils;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSUtils;

/**
 * The master RPC that reads the greatest sequence id in a closed region's store files. After the
 * restore of a snapshot, hbase:meta has none until the region opens.
 */
public final class StoredSequenceIds {
  private static final BinaryRpc RPC = new BinaryRpc("TallowSequenceIds", "ReadMaximum");
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private StoredSequenceIds() {}

  /** Returns -1 if no file of {@code region} has a sequence id. */
  public static long readMaximum(CoprocessorRpcChannel channel, RegionInfo region)
      throws IOException {
    byte[] request =
        RecordCodec.encode(
            output -> RecordCodec.writeBytes(output, RegionInfo.toByteArray(region)));
    return RecordCodec.decode(RPC.sendRequest(channel, request), DataInputStream::readLong);
  }

  static Service createService(Supplier<MasterServices> master) {
    BoundedCalls calls = new BoundedCalls("a read of a region's sequence ids", TIMEOUT);
    return RPC.createService(
        request -> {
          RegionInfo region = RecordCodec.decode(request, RegionRoles::readRegion);
          long maximum = calls.runCall(() -> readFiles(master.get(), region));
          return RecordCodec.encode(output -> output.writeLong(maximum));
        });
  }

  private static long readFiles(MasterServices master, RegionInfo region) throws IOException {
    TableDescriptor table = master.getTableDescriptors().get(region.getTable());
    if (table == null) {
      return -1;
    }
    Path directory =
        FSUtils.getRegionDirFromRootDir(
            CommonFSUtils.getRootDir(master.getConfiguration()), region);
    long maximum = -1;
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      Configuration store =
          StoreUtils.createStoreConfiguration(master.getConfiguration(), table, family);
      for (FileStatus file :
          MobFileCleaner.listFiles(
              master.getFileSystem(), new Path(directory, family.getNameAsString()))) {
        if (StoreFileInfo.isValid(file)) {
          maximum = Math.max(maximum, readSequenceId(store, file.getPath()));
        }
      }
    }
    return maximum;
  }

  /** The name of a bulk-loaded file has its id. */
  private static long readSequenceId(Configuration configuration, Path file) throws IOException {
    try (HFile.Reader reader = StoreFileContent.openReader(configuration, file)) {
      byte[] sequenceId = reader.getHFileInfo().get(HStoreFile.MAX_SEQ_ID_KEY);
      return Math.max(
          sequenceId == null ? -1 : Bytes.toLong(sequenceId),
          StoreFileInfo.getBulkloadSeqId(reader.getPath()).orElse(-1));
    }
  }
}
