package dev.tallow.storage;

import dev.tallow.core.store.CommitLog;
import dev.tallow.core.store.ObjectStore;
import dev.tallow.core.store.RunFormat;
import dev.tallow.core.store.Storage;
import dev.tallow.storage.format.CborDocumentFormat;
import dev.tallow.storage.format.ColumnarRunFormat;
import dev.tallow.storage.log.ObjectCommitLog;
import java.util.function.IntSupplier;

/** Assembles a site's {@link Storage} from an object store and the standard formats. */
public final class Storages {
  private Storages() {}

  /** Returns {@code storage} writing runs of at most the version that {@code maxVersion} gives. */
  public static Storage limitVersion(Storage storage, IntSupplier maxVersion) {
    RunFormat runs = new ColumnarRunFormat(maxVersion);
    return new Storage(storage.objects(), storage.logs(), storage.documents(), tenant -> runs);
  }

  public static Storage open(ObjectStore objects) {
    CborDocumentFormat documents = new CborDocumentFormat();
    RunFormat runs = new ColumnarRunFormat();
    CommitLog.Factory logs =
        new CommitLog.Factory() {
          @Override
          public <S, C> CommitLog<S, C> open(
              String directory, CommitLog.StateMachine<S, C> machine) {
            return new ObjectCommitLog<>(objects, documents, directory, machine);
          }
        };
    return new Storage(objects, logs, documents, tenant -> runs);
  }
}
