package dev.tallow.common.storage;

import dev.tallow.common.format.CborDocumentFormat;
import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.log.ObjectCommitLog;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import java.time.InstantSource;

/** Assembles a site's {@link Storage} from an object store and the standard formats. */
public final class Storages {
  private Storages() {}

  public static Storage open(ObjectStore objects) {
    return open(objects, InstantSource.system());
  }

  /** Commit logs use {@code clock} to detect that the process was paused. */
  public static Storage open(ObjectStore objects, InstantSource clock) {
    RunFormat runs = new ColumnarRunFormat();
    CborDocumentFormat documents = new CborDocumentFormat();
    CommitLog.Factory logs =
        new CommitLog.Factory() {
          @Override
          public <S, C> CommitLog<S, C> open(
              String directory, CommitLog.StateMachine<S, C> machine) {
            return new ObjectCommitLog<>(objects, documents, directory, machine, clock);
          }
        };
    return new Storage(objects, logs, documents, tenant -> runs);
  }
}
