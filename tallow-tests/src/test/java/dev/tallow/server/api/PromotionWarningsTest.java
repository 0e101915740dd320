package dev.tallow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.hbase.FakeSites;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.rpc.api.Route;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PromotionWarningsTest {
  private static final TableDescriptor TABLE =
      TableDescriptorBuilder.newBuilder(TableName.valueOf("acme:t"))
          .setValue("tallow.suspended.coprocessor$1", "|example.Missing|1|")
          .build();

  @Test
  void switchedTenantIsWarnedOfASuspendedAttribute(@TempDir Path directory) throws Exception {
    assertThat(listWarnings(directory, Site.REMOTE, 0))
        .anyMatch(warning -> warning.startsWith("attribute coprocessor$1 of table acme:t"))
        .noneMatch(warning -> warning.contains("clock"));
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void eitherSiteIsWarnedOfTheOldPrimarysClock(Site target, @TempDir Path directory)
      throws Exception {
    Instant leadEnd = Instant.parse("2200-01-01T00:00:00Z");

    assertThat(listWarnings(directory, target, leadEnd.toEpochMilli()))
        .anyMatch(warning -> warning.contains("clock") && warning.contains("until " + leadEnd));
  }

  private static List<String> listWarnings(Path directory, Site target, long leadEndTime)
      throws Exception {
    Storage storage = Storages.open(new FileObjectStore(directory.resolve("repository")));
    Repository repository = new Repository(storage, InstantSource.system());
    TenantCatalog catalog = repository.open(new TenantId("acme", 1));
    catalog.appendSegments(List.of(Segment.ofIdle(0, 100)), 0);
    catalog.commit(update -> TermChanges.forceTerm(update, 0, 1, target, Term.Cause.PROMOTION));
    catalog.updateControls(
        controls ->
            controls
                .withPrimary(controls.getPrimary().completeActivation())
                .updateFencing(
                    fencing ->
                        fencing.updateDeposed(deposed -> deposed.withLeadEndTime(leadEndTime))));

    try (HBaseSite site =
        FakeSites.createSite(
            directory.resolve("remote"),
            (proxy, method, arguments) ->
                method.getName().equals("getNamespaceDescriptor")
                    ? NamespaceDescriptor.create("acme").build()
                    : List.of(TABLE))) {
      Predecessors predecessors = new Predecessors(repository, storage);
      Promotion promotion =
          pollPromotion(
              new StandbyRoutes(
                  repository,
                  InstantSource.system(),
                  site,
                  new OverflowPromotions(repository, null),
                  new LostTermCheck(
                      repository,
                      opened -> {
                        throw new IOException("no site answers");
                      }),
                  predecessors,
                  null),
              target);

      assertThat(promotion.promoted()).isTrue();
      return promotion.warnings();
    }
  }

  /** Sends the dry run with which the CLI waits for a promotion. */
  private static Promotion pollPromotion(StandbyRoutes routes, Site target) throws Exception {
    Route route = routes.listRoutes().get(0);
    Constructor<?> constructor = ApiRequest.class.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    Object request =
        constructor.newInstance(
            Map.of("tenant", "acme", "dry_run", "true", "to", target.toString()),
            new byte[0],
            null);
    return (Promotion) route.handler().handle((ApiRequest) request);
  }
}
