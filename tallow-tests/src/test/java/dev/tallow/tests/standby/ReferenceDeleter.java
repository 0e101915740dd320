package dev.tallow.tests.standby;

import java.io.IOException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;

/** Deletes the reference files of family d before a region opens. */
public final class ReferenceDeleter implements RegionCoprocessor {
  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) throws IOException {
    HRegion region = (HRegion) ((RegionCoprocessorEnvironment) environment).getRegion();
    Path pattern = new Path(region.getRegionFileSystem().getRegionDir(), "d/*");
    for (FileStatus file : region.getFilesystem().globStatus(pattern)) {
      if (StoreFileInfo.isReference(file.getPath())) {
        region.getFilesystem().delete(file.getPath(), /* recursive= */ false);
      }
    }
  }
}
