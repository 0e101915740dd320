package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.SiteRecords;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The id of a namespace at the source, whose tenant has run at the remote site. */
class RejoinedIdentityTest {
  private static final TenantId TENANT = new TenantId("a", 7);
  private static final long DROP_TIME = 100;
  private static final long BARRIER_TIME = 200;
  private static final long SITE_TIME = 1_000_000;

  private final Map<Long, Long> incarnationsByNamespaceId = new HashMap<>();
  private long namespaceId = 1;
  private SiteRecord siteRecord;
  private long recordVersion;
  private long processTime = SITE_TIME;
  private TenantSpool queue;
  private TenantIdentity identity;

  private final SiteRecords siteRecords =
      new SiteRecords() {
        @Override
        public Optional<SiteRecord> findRecord(String namespace) {
          return Optional.ofNullable(siteRecord);
        }

        @Override
        public void restoreTenantId(TenantId tenant, long id) {
          incarnationsByNamespaceId.clear();
          incarnationsByNamespaceId.put(id, tenant.incarnation());
        }
      };

  @BeforeEach
  void createSpool(@TempDir Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shards shards = Shards.open(storage, () -> settings);
    shards.refresh();
    WalSource source =
        Reflection.newProxy(
            WalSource.class, (proxy, method, arguments) -> answerCall(method.getName(), arguments));
    CaptureClock.Barrier barrier = () -> OptionalLong.of(BARRIER_TIME);
    CaptureClock captureClock =
        Reflection.newProxy(CaptureClock.class, (proxy, method, arguments) -> barrier);
    InstantSource clock = () -> Instant.ofEpochMilli(processTime);
    queue = new CappedSpool(storage, () -> settings, clock).open(TENANT.name());
    identity = new TenantIdentity(TENANT.name(), source, shards, captureClock, clock);
  }

  private Object answerCall(String method, Object[] arguments) throws IOException {
    if (method.equals("verifyTime") && (long) arguments[0] != SITE_TIME) {
      throw new IOException("no other clock confirms this time");
    }
    return switch (method) {
      case "hasTenant" -> true;
      case "getSiteRecords" -> siteRecords;
      case "findNamespaceId" -> OptionalLong.of(namespaceId);
      case "findIncarnation" ->
          Optional.ofNullable(incarnationsByNamespaceId.get((Long) arguments[1])).stream()
              .mapToLong(Long::longValue)
              .findAny();
      case "findLastIncarnation" ->
          incarnationsByNamespaceId.values().stream().mapToLong(Long::longValue).max();
      case "recordTenantId" ->
          incarnationsByNamespaceId.put(
              (Long) arguments[1], ((TenantId) arguments[0]).incarnation());
      case "recordShippedDrop", "verifyTime" -> null;
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private void setRole(SiteRole role) {
    Site primary = role == SiteRole.PRIMARY ? Site.SOURCE : Site.REMOTE;
    Term term = new Term(++recordVersion, 1, primary, 1, Term.Cause.PROMOTION);
    siteRecord = new SiteRecord(TENANT, Site.SOURCE, role, term, 1, PrimaryRecord.Phase.ACTIVE);
  }

  private void runSteps(long sealableTime) throws IOException {
    for (int step = 0; step < 4; step++) {
      if (queue.refresh().tenant() == null) {
        identity.registerTenant(queue, new Timeline(List.of()), true, sealableTime);
      }
      identity.reconcileId(queue, siteRecord == null ? null : recordVersion, sealableTime);
    }
  }

  private void dropAndCreateNamespace() throws IOException {
    queue.register(OptionalLong.of(TENANT.incarnation()));
    runSteps(BARRIER_TIME);
    TimedOperation drop = new TimedOperation(DROP_TIME, new Operation.DropNamespace());
    queue.append(new Segment(0, DROP_TIME, List.of(), List.of(drop), null));
    namespaceId++;
  }

  @Test
  void namespaceGetsNoIdFromAClockThatTheSiteContradicts() throws IOException {
    processTime = SITE_TIME + 3_600_000;
    assertThatIOException().isThrownBy(() -> runSteps(BARRIER_TIME));
    assertThat(queue.refresh().tenant()).isNull();

    processTime = SITE_TIME;
    runSteps(BARRIER_TIME);

    assertThat(queue.refresh().tenant().incarnation()).isEqualTo(SITE_TIME);
  }

  @Test
  void idFromTheSiteRecordIsRecordedOutsideTheSpool() throws IOException {
    setRole(SiteRole.STANDBY);

    runSteps(BARRIER_TIME);

    assertThat(queue.refresh().tenant()).isEqualTo(TENANT);
    assertThat(incarnationsByNamespaceId).containsEntry(namespaceId, TENANT.incarnation());
  }

  @Test
  void droppedIdReturnsWithItsStandbyOnceTheDropIsShipped() throws IOException {
    dropAndCreateNamespace();
    setRole(SiteRole.STANDBY);

    runSteps(BARRIER_TIME);
    assertThat(queue.refresh().tenant()).isNull();

    queue.release(TENANT, DROP_TIME);
    runSteps(BARRIER_TIME);
    assertThat(queue.refresh().tenant()).isEqualTo(TENANT);
    assertThat(incarnationsByNamespaceId).containsEntry(namespaceId, TENANT.incarnation());
  }

  @Test
  void namespaceThatAClientCreatesAfterADropGetsANewId() throws IOException {
    dropAndCreateNamespace();
    setRole(SiteRole.FENCED);
    queue.release(TENANT, DROP_TIME);

    runSteps(BARRIER_TIME);

    assertThat(queue.refresh().tenant()).isGreaterThan(TENANT);
  }

  @Test
  void laterIdEndsOnlyAfterTheRejoinAndItsBarrier() throws IOException {
    runSteps(BARRIER_TIME);
    TenantId laterId = queue.refresh().tenant();
    setRole(SiteRole.FENCED);
    runSteps(BARRIER_TIME);
    setRole(SiteRole.STANDBY);
    runSteps(BARRIER_TIME - 1);
    assertThat(queue.refresh().tenant()).isEqualTo(laterId).isGreaterThan(TENANT);

    runSteps(BARRIER_TIME);
    assertThat(queue.refresh().queue())
        .singleElement()
        .satisfies(
            queued -> {
              assertThat(queued.tenant()).isEqualTo(laterId);
              assertThat(queued.segment().dropsNamespace()).isTrue();
              assertThat(queued.segment().to()).isGreaterThan(BARRIER_TIME);
            });

    queue.release(laterId, Long.MAX_VALUE);
    runSteps(BARRIER_TIME);
    setRole(SiteRole.PRIMARY);
    runSteps(BARRIER_TIME);
    assertThat(queue.refresh().tenant()).isEqualTo(TENANT);
    assertThat(incarnationsByNamespaceId).containsExactly(Map.entry(1L, TENANT.incarnation()));
  }
}
