package dev.tallow.operations.status;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.operations.monitor.Metrics;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.TermChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a server reports about a tenant that another server owns. */
class RemoteReporterTest {
  private static final TenantId TENANT = new TenantId("acme", 1);
  private static final String FENCE_WARNING = "the source site is not known to be fenced";

  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private Storage storage;
  private Repository repository;

  /** The components implement the methods of {@link Ownership}. */
  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  @BeforeEach
  void openRepository(@TempDir Path directory) throws IOException {
    storage = Storages.open(new FileObjectStore(directory));
    repository = new Repository(storage, clock);
    appendGap();
  }

  @Test
  void logOfAnOwnerThatStoppedPublishingIsNotReportedAsAdvancing() throws Exception {
    createReporter().publish(new Membership("owner", List.of("owner")));
    appendGap();
    RemoteReporter reporter = createReporter();
    long firstReadTime = time.get();
    reporter.readReport(null);

    time.addAndGet(100_000);

    assertThat(reporter.readReport(null).lastReceivedAt()).isLessThanOrEqualTo(firstReadTime);
  }

  @Test
  void tenantSeesNoExceptionInTheEventOfADamagedObject() throws Exception {
    TenantCatalog catalog = repository.open(TENANT);
    String fullId = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    catalog.reportDamage(
        catalog.getFullDirectory(fullId) + "/chunk",
        "java.io.FileNotFoundException: File does not exist: /tallow/repository/tenants/acme@1\n"
            + "\tat org.apache.hadoop.hdfs.server.namenode.INodeFile.valueOf(INodeFile.java:87)");

    List<Event> events =
        new TenantScope(TENANT).restrictRemote(createReporter()).readEvents(null, 100);
    checkState(
        events.stream().anyMatch(event -> event.type() == Event.Type.CORRUPTION),
        "no corruption is in %s",
        events);

    assertThat(events)
        .extracting(Event::message)
        .noneMatch(message -> message.contains("Exception") || message.contains("/tallow/"));
  }

  @Test
  void standbyWithoutProgressForTwoMinutesIsAProblem() throws Exception {
    completeFull();
    RemoteReporter reporter = createReporter();
    reporter.publish(new Membership("owner", List.of("owner")));

    time.addAndGet(119_000);
    assertThat(listProblems(reporter)).isEmpty();
    time.addAndGet(2_000);
    assertThat(listProblems(reporter))
        .singleElement()
        .asString()
        .startsWith("tenant acme: standby-sync has made no progress");
  }

  @Test
  void standbyOfARemotePrimaryIsReportedAlthoughThePolicyTurnsItOff() throws Exception {
    repository
        .open(TENANT)
        .commit(update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    repository
        .open(TENANT)
        .updateControls(
            controls -> controls.withPrimary(controls.getPrimary().completeActivation()));
    Settings settings = new Settings(Map.of("policy.standby", "false"));

    RemoteReport report =
        new RemoteReporter(storage, repository, () -> settings, clock, Runnable::run)
            .readReport(null);

    assertThat(report.tenants().get(0).standby()).isNotNull();
  }

  @Test
  void statusWarnsOfADeposedPrimaryUntilItIsDrained() throws Exception {
    TenantCatalog catalog = repository.open(TENANT);
    catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    assertThat(readCause()).contains(FENCE_WARNING);

    catalog.updateControls(
        controls ->
            controls.updateFencing(
                fencing -> fencing.updateDeposed(deposed -> deposed.withLateDrain(time.get()))));

    assertThat(readCause()).doesNotContain(FENCE_WARNING);
  }

  @Test
  void statusWarnsOfTheSourceAfterAFirstPromotionUntilItIsDrained() throws Exception {
    TenantCatalog catalog = repository.open(TENANT);
    Drain drain = new Drain(time.get(), 0, time.get());
    catalog.updateStandby(standby -> standby.withPromotionRequested().withDrain(drain));
    assertThat(readCause()).doesNotContain(FENCE_WARNING);
    catalog.updateStandby(standby -> standby.withPhase(StandbyState.Phase.BASELINING));
    catalog.updateStandby(standby -> standby.withPhase(StandbyState.Phase.FOLLOWING));
    catalog.updateStandby(standby -> standby.withPhase(StandbyState.Phase.PROMOTED));
    catalog.updateControls(
        controls ->
            controls.withDivergence(
                new Controls.Divergence(new TenantId("acme", 2), time.get(), Long.MAX_VALUE)));
    assertThat(readCause()).contains(FENCE_WARNING);

    catalog.updateStandby(standby -> standby.withDrain(drain.withDrainedTime(time.get())));

    assertThat(readCause()).doesNotContain(FENCE_WARNING);
  }

  @Test
  void storedBytesStayKnownAfterAPublishedReportWithoutThem() throws Exception {
    Queue<Runnable> listings = new ArrayDeque<>();
    StoredBytesMeter meter = new StoredBytesMeter(storage.objects(), listings::add);
    CatalogState state = repository.open(TENANT).refresh();
    assertThat(meter.measureFulls(TENANT, state, null, time.get(), false)).isNull();
    listings.remove().run();
    RemoteTenant.FullsSize size = meter.measureFulls(TENANT, state, null, time.get(), false);

    assertThat(meter.measureFulls(TENANT, state, null, time.get(), false))
        .isNotNull()
        .isEqualTo(size);
  }

  private String readCause() throws Exception {
    RemoteReport report = createReporter().readReport(null);
    return StatusMerger.mergeReports(
            null, report, null, List.of(), new Settings(Map.of()), time.get())
        .tenants()
        .get(0)
        .cause();
  }

  @Test
  void namedTenantIsFoundAlthoughTheNotificationOfItsCreationWasLost() throws Exception {
    RemoteReporter reporter = createReporter();
    reporter.readReport(null);

    createTenantWithoutNotification("second");
    assertThat(reporter.readReport("second").tenants())
        .extracting(RemoteTenant::key)
        .containsExactly("second@1");

    createTenantWithoutNotification("third");
    assertThat(reporter.readEvents("third", 10))
        .extracting(Event::type)
        .containsExactly(Event.Type.DRILL_FAILED);
  }

  private void createTenantWithoutNotification(String name) throws IOException {
    new Repository(Storages.open(storage.objects()), clock)
        .open(new TenantId(name, 1))
        .recordEvent(Event.of(time.get(), Event.Type.DRILL_FAILED, name, "rows differ"));
  }

  private List<String> listProblems(RemoteReporter reporter) throws Exception {
    RemoteReport report = reporter.readReport(null);
    return StatusMerger.mergeReports(
            null, report, null, List.of(), new Settings(Map.of()), time.get())
        .problems();
  }

  private RemoteReporter createReporter() {
    return new RemoteReporter(
        storage, repository, () -> new Settings(Map.of()), clock, Runnable::run);
  }

  private void appendGap() throws IOException {
    TenantCatalog catalog = repository.open(TENANT);
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "cap reached");
    catalog.appendSegments(
        List.of(Segment.ofGap(catalog.refresh().logEnd(), time.addAndGet(1_000), gap)), 0);
  }

  @Test
  void lostBackfillSetsTheRebaselineMetricUntilTheNextFull() throws Exception {
    completeFull();
    Segment net =
        new Segment(
                time.get(),
                time.addAndGet(1_000),
                List.of(),
                List.of(new TimedOperation(time.get(), new Operation.DropTable("t"))),
                null)
            .withSuperseded(
                new Superseded(
                    0, List.of(), new Gap(Gap.Cause.CAP_BREACH, "evicted"), List.of(), false));
    repository.open(TENANT).appendSegments(List.of(net), 0);
    String metric = "tallow_tenant_needs_rebaseline{site=\"remote\",tenant=\"acme\"} ";
    assertThat(formatMetrics()).contains(metric + 1);

    completeFull();
    assertThat(formatMetrics()).contains(metric + 0);
  }

  @Test
  void storedBytesFollowTheLogAndTheFullsAndSurviveARestart() throws Exception {
    completeFull();
    TenantCatalog catalog = repository.open(TENANT);
    String directory = catalog.getFullDirectory(catalog.refresh().backups().get(0).id());
    long manifestBytes = storage.objects().list(directory).get(0).size();
    storage.objects().create(directory + "/packs/0", new byte[5_000]);
    byte[] content = new byte[300];
    ObjectRef part =
        catalog.storePart(new ObjectRef("part", 300, Checksums.compute(content), 900), content);
    catalog.appendSegments(
        List.of(new Segment(time.get(), time.addAndGet(1_000), List.of(part), List.of(), null)), 0);
    createReporter().publish(new Membership("owner", List.of("owner")));
    // The published measurement is current, so the next process does not list this object.
    storage.objects().create(directory + "/packs/1", new byte[70]);

    String metric = "tallow_tenant_stored_bytes{site=\"remote\",tenant=\"acme\",id=\"acme@1\"} ";
    assertThat(formatMetrics()).contains(metric + (manifestBytes + 5_300) + "\n");
    completeFull();
    long secondManifestBytes =
        storage
            .objects()
            .list(catalog.getFullDirectory(catalog.refresh().backups().get(1).id()))
            .get(0)
            .size();
    RemoteReport report = createReporter().readReport(null);
    assertThat(
            StatusMerger.mergeReports(
                    null, report, null, List.of(), new Settings(Map.of()), time.get())
                .tenants()
                .get(0)
                .storedBytes())
        .isEqualTo(manifestBytes + secondManifestBytes + 5_370);
  }

  private String formatMetrics() throws Exception {
    return Metrics.formatRemote(
        createReporter().readReport(null), new Settings(Map.of()), time.get());
  }

  private void completeFull() throws IOException {
    TenantCatalog catalog = repository.open(TENANT);
    String fullId = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long logFrom = catalog.refresh().logEnd();
    catalog.appendSegments(List.of(Segment.ofIdle(logFrom, time.addAndGet(1_000))), 0);
    FullManifest manifest =
        new FullManifest(logFrom, time.get(), NamespaceSettings.DEFAULT, List.of());
    storage
        .objects()
        .create(
            catalog.getFullDirectory(fullId) + "/manifest", storage.documents().encode(manifest));
    catalog.storeFull(fullId, new Backup.Stored("manifest", logFrom, time.get()), 1, 1);
  }
}
