package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import org.apache.hadoop.hbase.io.hfile.HFileInfo;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Searches store files for references to MOB files. A read returns the value of such a cell if its
 * family has IS_MOB, and the name of the MOB file otherwise.
 */
final class MobReferences {
  private MobReferences() {}

  /** A compaction without IS_MOB keeps the references, and omits them from the metadata. */
  static boolean mayHaveReference(Collection<HStoreFile> files) throws IOException {
    return files.stream().anyMatch(MobReferences::listsMobFiles)
        || TombstoneSearch.mayHaveCell(
            files.stream().filter(MobReferences::needsSearch).toList(),
            MobUtils::isMobReferenceCell);
  }

  static boolean listsMobFiles(HStoreFile file) {
    byte[] names = file.getMetadataValue(HStoreFile.MOB_FILE_REFS);
    return names != null && !Arrays.equals(names, HStoreFile.NULL_VALUE);
  }

  /** Whether a store without IS_MOB wrote {@code file}, and any of its cells has a tag. */
  private static boolean needsSearch(HStoreFile file) {
    byte[] maxTagsLength = file.getMetadataValue(HFileInfo.MAX_TAGS_LEN);
    return file.getMetadataValue(HStoreFile.MOB_FILE_REFS) == null
        && file.getMetadataValue(HStoreFile.MAX_SEQ_ID_KEY) != null
        && maxTagsLength != null
        && Bytes.toInt(maxTagsLength) > 0;
  }
}
