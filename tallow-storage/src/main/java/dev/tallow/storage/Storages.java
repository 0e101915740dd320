package dev.tallow.storage;

import dev.tallow.core.store.CommitLog;
import dev.tallow.core.store.ObjectStore;
import dev.tallow.core.store.RunFormat;
import dev.tallow.core.store.Storage;
import dev.tallow.storage.format.CborDocumentFormat;
import dev.tallow.storage.format.ColumnarRunFormat;
import dev.tallow.storage.log.ObjectCommitLog;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/** Assembles a site's {@link Storage} from an object store and the standard formats. */
public final class Storages {
  private Storages() {}

  /** Writes the newest run format, and leaves each commit log at its format version. */
  public static Storage open(ObjectStore objects) {
    return open(objects, new ColumnarRunFormat(), () -> 1);
  }

  /** Writes runs and commit logs in the highest format version that {@code siteVersion} gave. */
  public static Storage open(ObjectStore objects, IntSupplier siteVersion) {
    AtomicInteger highest = new AtomicInteger();
    IntSupplier version = () -> highest.accumulateAndGet(siteVersion.getAsInt(), Math::max);
    return open(objects, new ColumnarRunFormat(version), version);
  }

  private static Storage open(ObjectStore objects, RunFormat runs, IntSupplier siteVersion) {
    CborDocumentFormat documents = new CborDocumentFormat();
    CommitLog.Factory logs =
        new CommitLog.Factory() {
          @Override
          public <S, C> CommitLog<S, C> open(
              String directory, CommitLog.StateMachine<S, C> machine) {
            return new ObjectCommitLog<>(objects, documents, directory, machine, siteVersion);
          }
        };
    return new Storage(objects, logs, documents, tenant -> runs);
  }
}
