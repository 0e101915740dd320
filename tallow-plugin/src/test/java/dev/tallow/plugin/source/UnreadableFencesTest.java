package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.PleaseHoldException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A drain's proof must hold for a server that starts later, and during a NameNode's outage. */
class UnreadableFencesTest {
  private ClusterFlags flags;
  private WriteFences newServer;
  private MasterServices master;
  private IOException listingFailure;
  private CompletableFuture<Void> listing = CompletableFuture.completedFuture(null);

  @BeforeEach
  void fenceNamespace(@TempDir Path directory) throws IOException {
    Configuration configuration =
        InterceptedFileSystem.createConfiguration(
            path -> {
              listing.join();
              if (listingFailure != null) {
                throw listingFailure;
              }
            });
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    flags = new ClusterFlags(configuration);
    flags.setDrainFence("acme@1");
    newServer = new WriteFences(flags, () -> false);
    master = Reflection.newProxy(MasterServices.class, (proxy, method, arguments) -> configuration);
  }

  @Test
  void writeAfterAFailedFirstReadIsFenced() throws IOException {
    listingFailure = new ConnectException();
    newServer.tryReadFences();
    listingFailure = null;

    assertThatThrownBy(() -> newServer.beginWrite("write", "acme"))
        .hasMessageContaining("is fenced");
    newServer.beginWrite("write", "other");
  }

  @Test
  void writeIsRetriedUntilTheFirstReadSucceeds() throws IOException {
    listingFailure = new ConnectException();
    newServer.tryReadFences();

    assertThatThrownBy(() -> newServer.beginWrite("write", "acme"))
        .isInstanceOf(RegionTooBusyException.class);
    listingFailure = null;
    assertThat(newServer.listDrainedNamespaces()).containsExactly("acme");
  }

  @Test
  void laterOutageRefusesOnlyFencedWrites() throws IOException {
    newServer.tryReadFences();
    listingFailure = new ConnectException();

    newServer.beginWrite("write", "other");
    assertThatThrownBy(() -> newServer.beginWrite("write", "acme"))
        .hasMessageContaining("is fenced");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void fencedWritesDoNotWaitForAPausedNameNode() throws IOException {
    newServer.listDrainedNamespaces();
    listing = new CompletableFuture<>();

    for (int count = 0; count < 100; count++) {
      assertThatThrownBy(() -> newServer.beginWrite("write", "acme"))
          .hasMessageContaining("is fenced");
    }
    listing.complete(null);
  }

  @Test
  void definitionIsRetriedWhileTheFencesAreUnreadable() {
    assertThatThrownBy(() -> DdlFences.checkDefinition(master, "acme"))
        .hasMessageContaining("is fenced");
    listingFailure = new ConnectException();

    assertThatThrownBy(() -> DdlFences.checkDefinition(master, "acme"))
        .isInstanceOf(PleaseHoldException.class);
    assertThatCode(() -> DdlFences.checkAdministration(master, "other")).doesNotThrowAnyException();
  }

  @Test
  void missingPermissionRefusesNoChangeAndProvesNoDrain() throws IOException {
    listingFailure = new AccessControlException();
    newServer.tryReadFences();

    newServer.beginWrite("write", "other");
    DdlFences.checkDefinition(master, "other");
    assertThatThrownBy(newServer::listDrainedNamespaces).isSameAs(listingFailure);
  }
}
