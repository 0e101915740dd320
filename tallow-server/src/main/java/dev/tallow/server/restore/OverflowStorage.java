package dev.tallow.server.restore;

import com.google.common.hash.Hashing;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.jspecify.annotations.Nullable;

/**
 * Opens the directory under the remote HBase's root that lets restores and promotions run while the
 * repository is full.
 */
public final class OverflowStorage {
  private OverflowStorage() {}

  /** Returns null if HBase is on a file system for which Tallow has no object store. */
  public static @Nullable Storage openIfSupported(ServerContext context) throws IOException {
    Configuration configuration = context.site().getConfiguration();
    String repository = context.settings().get().get(SiteSettings.REPOSITORY).toString();
    String name =
        Hashing.murmur3_32_fixed()
            .hashUnencodedChars(repository.replaceFirst("/+$", ""))
            .toString();
    URI uri = new Path(CommonFSUtils.getRootDir(configuration), ".tallow/overflow/" + name).toUri();
    if (!Set.of("hdfs", "file").contains(uri.getScheme())) {
      return null;
    }
    Storage plain = Storages.open(ObjectStores.open(uri, configuration));
    return new Storage(
            plain.objects(),
            plain.logs(),
            plain.documents(),
            plain.runFormats(),
            context.storage().notifications())
        .withNotifyingLogs(context.ownership(), context.clock());
  }
}
