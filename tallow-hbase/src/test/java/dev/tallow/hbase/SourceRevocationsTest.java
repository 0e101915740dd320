package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.RevocationRecord;
import dev.tallow.operations.access.TokenStore;
import dev.tallow.operations.access.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceRevocationsTest {
  private static final Actor ACTOR = new Actor("alice", Actor.Role.OPERATOR, null);
  private static final String HASH = Tokens.computeHash(Tokens.generateToken());

  @TempDir private Path directory;
  private RevocationRecord revocations;

  @BeforeEach
  void createTokenInBothSpools() throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, directory.resolve("hbase").toUri().toString());
    revocations = new SourceRevocations(configuration);
    openTokens("older", revocations).addToken(ACTOR, HASH);
    openTokens("current", revocations).addToken(ACTOR, HASH);
  }

  private TokenStore openTokens(String spool, RevocationRecord record) {
    return new TokenStore(
        Storages.open(new FileObjectStore(directory.resolve(spool))),
        record,
        InstantSource.system());
  }

  @Test
  void olderOrEmptySpoolDoesNotUndoARevocation() throws IOException {
    assertThat(openTokens("older", revocations).findActor(HASH)).contains(ACTOR);
    openTokens("current", revocations).revokeToken(ACTOR.name());

    assertThat(openTokens("older", revocations).findActor(HASH)).isEmpty();
    assertThatThrownBy(() -> openTokens("empty", revocations).addToken(ACTOR, HASH))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void revocationOfAnEarlierReleaseIsRecorded() throws IOException {
    openTokens("current", RevocationRecord.NONE).revokeToken(ACTOR.name());
    openTokens("current", revocations).reconcileRevocations();

    assertThat(openTokens("older", revocations).findActor(HASH)).isEmpty();
  }
}
