package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.RestoreClient.createRequest;
import static dev.tallow.tests.restore.SampleTable.createDescriptor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Restores whose target is used by others. No server runs, so each test takes the job's steps. */
class PublishingIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withoutPlugin()
              .withAgents(0)
              .withServers(0)
              .withSiteProperty(Site.REMOTE, "hbase.quota.enabled", "true"));

  private RestoreClient client;
  private Admin admin;

  @BeforeEach
  void openClients() throws IOException {
    client = new RestoreClient(FIXTURE.getCluster());
    admin = client.getSite().getConnection().getAdmin();
  }

  @AfterEach
  void closeClients() throws IOException {
    admin.close();
    client.close();
  }

  @Test
  void publishingKeepsItsTablesAfterAFailure(@TempDir Path directory) throws IOException {
    new FailedRestoreCase(client.getSite(), directory, "half_published").checkFailedPublication();
  }

  @Test
  void stagingOfAJobThatTheRepositoryLacksIsDropped(@TempDir Path directory) throws IOException {
    StagingCases.checkOrphanRemoval(client.getSite(), directory);
  }

  @Test
  void tableWithALongNameIsMarkedUntilItHasItsRows() throws IOException {
    StagingCases.checkEmptyClone(client.getSite());
  }

  @Test
  void publishingRecognizesItsCloneAfterASplit() throws IOException {
    new PublishingCase(client.getSite(), admin, "split_clone").checkSplitClone();
  }

  @Test
  void publishingRefusesAnotherTableWithEqualRegionIds() throws IOException {
    new PublishingCase(client.getSite(), admin, "equal_ids").checkEqualRegionIds();
  }

  @Test
  void publishingRefusesATableThatIsCreatedJustBeforeTheClone() throws IOException {
    new PublishingCase(client.getSite(), admin, "raced").checkTableCreatedBeforeTheClone();
  }

  @Test
  void publishingKeepsTheSettingsOfANamespaceThatAClientHasCreated() throws IOException {
    new PublishingCase(client.getSite(), admin, "client_created").checkNamespaceOfAClient();
  }

  @Test
  void publishingRefusesANamespaceThatAnotherTenantHasTaken(@TempDir Path directory)
      throws IOException {
    new FailedRestoreCase(client.getSite(), directory, "taken").checkNamespaceOfAnotherTenant();
  }

  @Test
  void resumeRefusesANamespaceThatAnotherTenantHasTaken() throws Exception {
    TableDescriptor table = createDescriptor(family -> family);
    SampleTable.buildChain(
        client.getContext().storage(), "first_owner", table, 1, NamespaceSettings.DEFAULT);
    String id = client.submit(createRequest("first_owner", null, "second_owner")).id();
    client.getRestores().cancel(id);
    SampleTable.buildChain(
        client.getContext().storage(), "second_owner", table, 1, NamespaceSettings.DEFAULT);

    assertThatThrownBy(() -> client.getRestores().resume(id))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("--allow-other-tenant");

    RestoreRequest allowed =
        new RestoreRequest(
            "first_owner",
            null,
            null,
            "second_owner",
            null,
            null,
            KeyRange.ALL,
            false,
            RestoreRequest.Site.REMOTE,
            false,
            true);
    String allowedId = client.getRestores().cancel(client.submit(allowed).id()).id();
    RestoreStatus resumed = client.getRestores().resume(allowedId);
    assertThat(client.getRestores().cancel(resumed.id()).id()).isNotEqualTo(allowedId);
  }
}
