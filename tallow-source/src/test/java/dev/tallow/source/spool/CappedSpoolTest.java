package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CappedSpoolTest {
  private static final long CAP_BYTES = 2_000_000;
  private static final int VALUE_BYTES = 2_000;

  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private final Random random = new Random(1);
  private final Map<String, String> texts =
      new HashMap<>(Map.of("log.cap", CAP_BYTES + "B", "link.bandwidth", "8Mbps"));
  private final Supplier<Settings> settings = () -> new Settings(texts);
  @TempDir private Path directory;
  private Storage storage;
  private CappedSpool spool;

  @BeforeEach
  void openSpool() throws IOException {
    storage = Storages.open(new FileObjectStore(directory));
    spool = newAgent();
  }

  private CappedSpool newAgent() throws IOException {
    return new CappedSpool(Storages.open(new FileObjectStore(directory)), settings, clock);
  }

  private RunFormat.Encoded encodeRow(TenantId tenant, long commitTime) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    RunFormat.Writer writer = storage.getRunFormat(tenant).newWriter(RunFormat.Effort.FAST);
    writer.append(
        "t",
        new Cell(
            Arrays.copyOf(value, 8),
            new byte[] {'f'},
            Cell.EMPTY,
            1,
            CellType.PUT,
            value,
            Cell.EMPTY,
            commitTime,
            1));
    return writer.finish();
  }

  private void seal(TenantSpool queue) throws IOException {
    SpoolState state = queue.register();
    long to = time.addAndGet(1_000);
    RunFormat.Encoded part = encodeRow(state.tenant(), to);
    if (queue.storePart(part)) {
      queue.append(new Segment(state.sealedTo(), to, List.of(part.object()), List.of(), null));
    } else {
      queue.discard(to, false);
    }
  }

  private long measurePartBytes() throws IOException {
    long bytes = 0;
    for (ObjectStore.Entry tenant : storage.objects().list("tenants")) {
      bytes +=
          storage.objects().list("tenants/" + tenant.name() + "/parts").stream()
              .mapToLong(ObjectStore.Entry::size)
              .sum();
    }
    return bytes;
  }

  @Test
  void burstingTenantIsEvictedAndTheOthersKeepTheirLog() throws IOException {
    CappedSpool otherAgent = newAgent();
    long peakBytes = 0;
    for (int i = 0; i < 700; i++) {
      seal(spool.open("large"));
      if (i % 5 == 0) {
        seal(otherAgent.open("small"));
      }
      peakBytes = Math.max(peakBytes, measurePartBytes());
    }

    assertThat(peakBytes).isBetween(CAP_BYTES / 2, new CapBudget(CAP_BYTES).getSegmentBytes());
    assertThat(spool.open("small").refresh().queue())
        .hasSize(140)
        .allMatch(queued -> queued.segment().gap() == null);
    SpoolState large = spool.open("large").refresh();
    assertThat(large.isDiscarding()).isTrue();
    assertThat(large.events())
        .singleElement()
        .extracting(Event::type, Event::gapFrom, Event::gapTo)
        .containsExactly(Event.Type.CAP_BREACH, 0L, large.sealedTo());
  }

  @Test
  void concurrentReservationsOfTwoAgentsStayWithinTheCap() throws Exception {
    List<CappedSpool> agents = List.of(spool, newAgent());
    List<Callable<Boolean>> reservations = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      TenantSpool queue = agents.get(index % 2).open("tenant" + index);
      RunFormat.Encoded part = encodeRow(queue.register().tenant(), time.get());
      reservations.add(() -> queue.storePart(part));
    }
    ExecutorService executor = Executors.newFixedThreadPool(16);
    try {
      for (Future<Boolean> stored : executor.invokeAll(reservations)) {
        assertThat(stored.get()).isTrue();
      }
    } finally {
      executor.shutdown();
    }

    // Each of the 64 quotas was committed, so one tenant can no longer have the whole budget.
    long peakBytes = 0;
    while (!spool.open("large").refresh().isDiscarding()) {
      seal(spool.open("large"));
      peakBytes = Math.max(peakBytes, measurePartBytes());
    }
    assertThat(peakBytes).isBetween(CAP_BYTES / 2, new CapBudget(CAP_BYTES).getQuotaBytes());
  }

  private static final class RecordingBorrower implements Borrower {
    long offeredBytes;
    long borrowedBytes;

    @Override
    public void publishOffer(long offerNumber, long bytes) {
      offeredBytes = bytes;
    }

    @Override
    public long readBorrowedBytes() {
      assertThat(offeredBytes).as("the offer while the borrowed bytes are read").isZero();
      return borrowedBytes;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40_000})
  void segmentsRecallOnlyTheUnusedPartOfALoan(long borrowedBytes) throws IOException {
    texts.put("log.cap", "200kB");
    CapBudget budget = new CapBudget(200_000);
    RecordingBorrower borrower = new RecordingBorrower();
    CappedSpool lendingAgent = newAgent();
    lendingAgent.setBorrower(borrower);
    spool.setBorrower(borrower);
    lendingAgent.updateOffer();
    assertThat(borrower.offeredBytes).isEqualTo(budget.getLoanBytes());
    borrower.borrowedBytes = borrowedBytes;

    TenantSpool queue = spool.open("acme");
    long peakBytes = 0;
    while (!queue.refresh().isDiscarding()) {
      lendingAgent.updateOffer();
      seal(queue);
      peakBytes = Math.max(peakBytes, measurePartBytes());
      assertThat(peakBytes + Math.max(borrower.offeredBytes, borrowedBytes))
          .isLessThanOrEqualTo(budget.getQuotaBytes());
    }
    assertThat(peakBytes + borrowedBytes).isGreaterThan(budget.getQuotaBytes() - 2 * VALUE_BYTES);

    lendingAgent.updateOffer();
    assertThat(borrower.offeredBytes).isEqualTo(budget.getLoanBytes());
    texts.put("log.cap", "150kB");
    lendingAgent.updateOffer();
    assertThat(borrower.offeredBytes).isEqualTo(new CapBudget(150_000).getLoanBytes());
  }

  @Test
  void smallTenantEvictsTheLargestOneOfAnotherAgent() throws IOException {
    for (int i = 0; i < 500; i++) {
      seal(spool.open("large"));
    }
    TenantSpool small = newAgent().open("small");
    for (int i = 0; i < 200; i++) {
      seal(small);
    }

    assertThat(small.refresh().events()).isEmpty();
    assertThat(spool.open("large").refresh().isDiscarding()).isTrue();
    assertThat(measurePartBytes()).isEqualTo(small.getState().getRetainedBytes());
  }

  @Test
  void tenantCapAppliesAlsoWhenLoweredAndEndsWithABaseline() throws IOException {
    TenantSpool queue = spool.open("acme");
    for (int i = 0; i < 10; i++) {
      seal(queue);
    }
    texts.put("tenants.acme.log-cap", "10kB");
    new SpoolCollector(spool).runOnce("acme");
    assertThat(measurePartBytes()).isZero();

    queue.admitBaseline();
    seal(queue);
    assertThat(queue.getState().queue())
        .extracting(queued -> queued.segment().gap() != null)
        .containsExactly(true, false);
  }

  @Test
  void tenantWithAShortTargetOutlastsASmallerOneThatIsAlsoOverItsShare() throws IOException {
    texts.put("tenants.urgent.target", "30s");
    seal(spool.open("small"));
    for (int round = 0; round < 80; round++) {
      for (int index = 0; index < 9; index++) {
        seal(spool.open(index < 5 ? "urgent" : "relaxed"));
      }
    }

    assertThat(spool.open("relaxed").refresh().isDiscarding()).isTrue();
    assertThat(spool.open("urgent").refresh().events()).isEmpty();
    assertThat(spool.open("small").refresh().events()).isEmpty();
  }

  @Test
  void breachThatTwoAgentsFindIsOneEvent() throws IOException {
    TenantSpool queue = spool.open("acme");
    seal(queue);
    Gap first = new Gap(Gap.Cause.CAP_BREACH, "999.0 kB of retained log exceeded the cap");

    queue.evict(first);
    time.addAndGet(1_000);
    newAgent()
        .open("acme")
        .evict(new Gap(Gap.Cause.CAP_BREACH, "1.0 MB of retained log exceeded the cap"));

    assertThat(queue.refresh().events())
        .extracting(event -> event.message())
        .containsExactly(first.message());
    assertThat(queue.getState().queue())
        .extracting(queued -> queued.segment().gap())
        .containsExactly(
            new Gap(first.cause(), first.message(), queue.getState().events().get(0).gapId()));
  }

  @Test
  void lossThatCaptureFindsInPiecesIsOneGapUntilItPassesTheAdmission() throws IOException {
    TenantSpool queue = spool.open("acme");
    seal(queue);
    long admissionTime = time.addAndGet(1_000);
    for (int file = 0; file < 20; file++) {
      appendLoss(queue, queue.getState().sealedTo() + 10);
      queue.admitBaseline();
    }
    appendLoss(queue, admissionTime + 1);

    List<Event> events = queue.refresh().events();
    assertThat(events)
        .extracting(Event::type)
        .containsExactly(
            Event.Type.CAP_BREACH, Event.Type.REBASELINE_STARTED, Event.Type.CAP_BREACH);
    assertThat(events.get(0).gapId()).isNotNull().isNotEqualTo(events.get(2).gapId());
  }

  private static void appendLoss(TenantSpool queue, long to) throws IOException {
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "wal." + to + " was released");
    queue.append(Segment.ofGap(queue.getState().sealedTo(), to, gap));
  }

  @Test
  void pausedAgentCannotCommitAPartThatWasCollected() throws IOException {
    TenantSpool paused = newAgent().open("acme");
    RunFormat.Encoded part = encodeRow(paused.register().tenant(), 5);
    paused.storePart(part);
    SpoolCollector collector = new SpoolCollector(spool);
    collector.runOnce("acme");
    collector.runOnce("acme");

    assertThat(measurePartBytes()).isZero();
    assertThat(paused.append(new Segment(0, 5, List.of(part.object()), List.of(), null))).isFalse();
  }

  @Test
  void mergedBacklogHoldsEveryCellInFewerParts() throws IOException {
    TenantSpool queue = spool.open("acme");
    texts.put("log.cap", "1GB");
    BacklogMerger merger =
        new BacklogMerger(
            spool,
            settings,
            clock,
            new BacklogDivider(
                spool, settings, tenant -> List.of(), tenant -> OptionalLong::empty));
    for (int i = 0; i < 200; i++) {
      seal(queue);
      merger.runOnce("acme");
    }

    SpoolState state = queue.refresh();
    assertThat(state.queue()).hasSizeLessThan(25);
    assertThat(state.queue().stream().mapToLong(queued -> queued.segment().getRawBytes()).sum())
        .isEqualTo(200 * encodeRow(state.tenant(), 1).object().rawBytes());
    assertThat(measurePartBytes()).isEqualTo(state.getRetainedBytes());
    queue.release(state.tenant(), state.sealedTo());
    assertThat(measurePartBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loweredCapIsReportedAnewAfterTheRebaselineOfAnIdleTenant(boolean gapFollowsAdmission)
      throws IOException {
    TenantSpool queue = spool.open("acme");
    TenantId tenant = queue.register().tenant();
    Gap dropped = new Gap(Gap.Cause.CAP_BREACH, "a batch was dropped");
    queue.admitBaseline();
    queue.append(Segment.ofGap(0, time.addAndGet(1_000), dropped));
    queue.release(tenant, time.get());
    if (!gapFollowsAdmission) {
      queue.admitBaseline();
    }
    for (int i = 0; i < 100; i++) {
      seal(queue);
    }

    texts.put("log.cap", queue.getState().getRetainedBytes() + "B");
    new SpoolCollector(spool).runOnce("acme");

    assertThat(queue.refresh().events())
        .filteredOn(event -> event.type() == Event.Type.CAP_BREACH)
        .extracting(event -> event.time())
        .containsExactly(1_001_000L, time.get());
    assertThat(measurePartBytes()).isZero();
  }

  @Test
  void recreatedNamespaceGetsANewIdEvenWhenTheDropIsInAGap() throws IOException {
    TenantSpool queue = spool.open("acme");
    seal(queue);
    TenantId first = queue.getState().tenant();
    queue.setMode(SpoolState.Mode.REMOVED);
    queue.discard(time.addAndGet(10), true);
    seal(queue);

    SpoolState state = queue.getState();
    assertThat(state.tenant()).isGreaterThan(first);
    assertThat(state.mode()).isEqualTo(SpoolState.Mode.ACTIVE);
    assertThat(state.queue())
        .extracting(queued -> queued.segment().dropsNamespace())
        .containsExactly(false, true, false);
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVED, false, ACTIVE",
    "REMOVED, true, ACTIVE",
    "PAUSED, true, ACTIVE",
    "PAUSED, false, PAUSED"
  })
  void recreatedNamespaceInheritsOnlyAPauseThatKeepsTheDropUnsent(
      SpoolState.Mode mode, boolean isDropSent, SpoolState.Mode expectedMode) throws IOException {
    TenantSpool queue = spool.open("acme");
    TenantId tenant = queue.register().tenant();
    long from = queue.getState().sealedTo();
    long to = time.addAndGet(10);
    queue.append(
        new Segment(
            from,
            to,
            List.of(),
            List.of(new TimedOperation(to, new Operation.DropNamespace())),
            null));
    if (isDropSent) {
      queue.release(tenant, to);
    }
    queue.setMode(mode);
    seal(queue);

    SpoolState state = newAgent().open("acme").refresh();
    assertThat(state.mode()).isEqualTo(expectedMode);
    assertThat(state.getRetainedBytes()).isPositive();
  }

  @Test
  void schemaChangesCountAgainstTheCap() throws IOException {
    TenantSpool queue = spool.open("acme");
    for (int index = 0; index < 40; index++) {
      byte[] descriptor = new byte[(int) CAP_BYTES / 20];
      random.nextBytes(descriptor);
      long from = queue.register().sealedTo();
      long to = time.addAndGet(1_000);
      Operation change = new Operation.AlterTable(new TableSchema("t", descriptor, List.of()));
      queue.append(new Segment(from, to, List.of(), List.of(new TimedOperation(to, change)), null));
      new SpoolCollector(spool).runOnce("acme");
    }

    assertThat(queue.refresh().events()).extracting(Event::type).contains(Event.Type.CAP_BREACH);
  }

  @Test
  void schemaChangesNeverTakeMoreThanTheTenantCap() throws IOException {
    long tenantCapBytes = 4_000_000;
    texts.putAll(Map.of("log.cap", "100MB", "tenants.acme.log-cap", tenantCapBytes + "B"));
    TenantSpool queue = spool.open("acme");
    for (int index = 0; index < 100; index++) {
      appendSchemaChange(queue, 100_000);
      assertThat(measureCommitLogBytes()).isLessThanOrEqualTo(tenantCapBytes);
    }

    assertThat(queue.refresh().eviction().cause()).isEqualTo(Gap.Cause.CAP_BREACH);
    assertThat(measureCommitLogBytes()).isLessThan(200_000);
  }

  @Test
  void shippedSchemaChangesLeaveTheSpool() throws IOException {
    texts.put("log.cap", "100MB");
    TenantSpool queue = spool.open("acme");
    for (int index = 0; index < 20; index++) {
      appendSchemaChange(queue, 100_000);
    }
    assertThat(queue.refresh().getRetainedBytes()).isGreaterThan(measureCommitLogBytes());

    queue.release(queue.getState().tenant(), time.get());

    assertThat(queue.refresh().getRetainedBytes()).isZero();
    assertThat(measureCommitLogBytes()).isLessThan(200_000);
  }

  @Test
  void operationsThatNoCheckpointCanHoldAreABreach() throws IOException {
    texts.put("log.cap", "1TB");
    TenantSpool queue = spool.open("acme");
    Operation change = new Operation.AlterTable(new TableSchema("t", new byte[1 << 20], List.of()));
    List<TimedOperation> changes = Collections.nCopies(300, new TimedOperation(1, change));

    assertThat(queue.append(new Segment(queue.register().sealedTo(), 1, List.of(), changes, null)))
        .isFalse();
    assertThat(queue.refresh().eviction().cause()).isEqualTo(Gap.Cause.CAP_BREACH);
  }

  private void appendSchemaChange(TenantSpool queue, int descriptorBytes) throws IOException {
    byte[] descriptor = new byte[descriptorBytes];
    random.nextBytes(descriptor);
    TimedOperation change =
        new TimedOperation(
            time.addAndGet(1_000),
            new Operation.AlterTable(new TableSchema("t", descriptor, List.of())));
    queue.append(
        new Segment(queue.register().sealedTo(), time.get(), List.of(), List.of(change), null));
  }

  private long measureCommitLogBytes() throws IOException {
    return storage.objects().list("tenants/acme/queue").stream()
        .mapToLong(ObjectStore.Entry::size)
        .sum();
  }
}
