package dev.tallow.hbase.store;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyHolders;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.log.RedundantLogStore;
import dev.tallow.common.objectstore.S3ObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;

/**
 * The repository that a configuration names.
 *
 * @param storage encrypts what it writes
 */
public record RepositoryStore(Storage storage, KeyRing keys, KeyHolders keyHolders) {

  /** Opens the repository, or throws {@link ConfigException} if its key file is unusable. */
  public static RepositoryStore open(Settings settings, Configuration configuration)
      throws IOException {
    Path keyFile = Path.of(settings.get(RepositorySettings.KEY_FILE));
    MasterKeys.read(keyFile);
    ObjectStore store = openUnencrypted(settings, configuration);
    KeyRing keys = new KeyRing(store, () -> MasterKeys.read(keyFile));
    return new RepositoryStore(
        Storages.open(new EncryptedObjectStore(store, keys)), keys, new KeyHolders(store));
  }

  /** Opens the objects below the encryption layer. */
  public static ObjectStore openUnencrypted(Settings settings, Configuration configuration)
      throws IOException {
    URI uri = settings.get(SiteSettings.REPOSITORY);
    return "s3".equalsIgnoreCase(uri.getScheme()) && uri.getAuthority() != null
        ? new RedundantLogStore(new S3ObjectStore(uri, settings))
        : ObjectStores.open(uri, configuration);
  }
}
