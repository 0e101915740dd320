package dev.tallow.tests.commands;

import static dev.tallow.tests.commands.WriteChecks.require;

import com.google.common.collect.Range;
import dev.tallow.common.primary.Site;
import dev.tallow.tests.commands.CommandOutput.LossBound;
import dev.tallow.tests.commands.CommandOutput.Status;
import dev.tallow.tests.commands.OperatorCommand.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * An operator who gives one tenant random commands, and checks their output. Rounds of {@link
 * #runCommands}, under a fault, alternate with {@link #checkRecovery}, without one. A violation is
 * an {@link AssertionError}, after which the sequence cannot go on.
 */
public final class CommandSequence {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);
  private static final Duration OVERFLOW_CHECK_TIMEOUT = Duration.ofSeconds(20);
  private static final long FENCE_REMOVAL_MILLIS = 20_000;
  private static final Pattern RAW_EXCEPTION = Pattern.compile("\\n\\s+at [a-z]+\\.");

  private final CommandTarget target;
  private final Random random;
  private final Consumer<String> log;
  private final WriteChecks checks;

  /** The sites that an unfinished request may still make primary. */
  private final Set<Site> pendingSites = EnumSet.noneOf(Site.class);

  /** The commands that end a hold, a pause or a removal. */
  private final Set<Kind> undoKinds = EnumSet.noneOf(Kind.class);

  private Site primary = Site.SOURCE;
  private OperatorCommand pendingPromotion;
  private long pendingPromotionTime;
  private OperatorCommand previous;
  private long undrainedPromotionTime;
  private long syncPoint;
  private boolean isSettled = true;
  private boolean isPromotedOffline;
  private boolean followsPromotion;
  private boolean isDropped;

  public CommandSequence(CommandTarget target, long seed, Consumer<String> log) {
    this.target = target;
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.log = log;
    this.checks = new WriteChecks(target);
  }

  /** Whether the tenant has no data left to check. */
  public boolean isDropped() {
    return isDropped;
  }

  /** Gives the tenant a record at both sites, and with {@code returns} a second switchover. */
  public void switchOver(boolean returns) throws IOException, InterruptedException {
    runCommand(OperatorCommand.create(Kind.SWITCHOVER, Site.REMOTE));
    if (returns) {
      runCommand(OperatorCommand.create(Kind.SWITCHOVER, Site.SOURCE));
    }
  }

  public void runCommands(int count) throws IOException, InterruptedException {
    for (int index = 0; index < count; index++) {
      // The command after an unfinished one is to meet that one's phases.
      boolean isUrgent = !pendingSites.isEmpty() && random.nextBoolean();
      target.sleep(Duration.ofMillis(isUrgent ? 0 : random.nextInt(3_000)));
      OperatorCommand command =
          previous != null && random.nextInt(5) == 0
              ? previous
              : OperatorCommand.draw(random, primary, followsPromotion);
      previous = command;
      if (command.kind().hasDryRun() && !isUrgent && random.nextBoolean()) {
        compareDryRun(command);
      } else {
        runCommand(command);
      }
    }
  }

  private void compareDryRun(OperatorCommand command) throws IOException, InterruptedException {
    long startTime = target.getTime();
    boolean wasSettled = isSettled;
    Status expected = callTarget(command.toDryRun()).status();
    CommandOutput output = runCommand(command);
    boolean hasFailed =
        output.status() == Status.REFUSED
            || (output.status() == Status.CANCELLED
                && command.timeout().equals(OperatorCommand.LONG_TIMEOUT));
    // The second dry run excludes an obstacle that has appeared between the two commands.
    boolean disagrees =
        expected == Status.SUCCEEDED
            ? hasFailed && callTarget(command.toDryRun()).status() == Status.SUCCEEDED
            : expected == Status.REFUSED && output.status() == Status.SUCCEEDED;
    require(
        !disagrees || !wasSettled || target.hasFaultSince(startTime),
        "DryRunAgrees",
        "%s: dry run %s, then %s".formatted(command, expected, output));
  }

  private CommandOutput callTarget(OperatorCommand command)
      throws IOException, InterruptedException {
    long startTime = target.getTime();
    CommandOutput output = target.runCommand(command);
    log.accept("%s -> %s (%d ms)".formatted(command, output, target.getTime() - startTime));
    require(output.status() != Status.HUNG, "CommandEndsByTimeout", command);
    require(!RAW_EXCEPTION.matcher(output.message()).find(), "ErrorHasNoStackTrace", output);
    return output;
  }

  CommandOutput runCommand(OperatorCommand command) throws IOException, InterruptedException {
    long startTime = target.getTime();
    if (command.kind().changesPrimary()) {
      checks.recordRequest(command.site());
    }
    CommandOutput output = callTarget(command);
    if (output.status() != Status.REFUSED) {
      recordEffect(command, output, startTime);
    }
    if (command.kind().changesPrimary() && !isDropped) {
      recordChange(command, output, startTime);
      checks.checkFences();
      if (output.bound() != null) {
        checkWritable(command);
      }
    }
    return output;
  }

  /** A site that is down refuses nothing. */
  private void checkWritable(OperatorCommand command) throws InterruptedException {
    long endTime = target.getTime();
    while (!checks.listWritableSites(endTime).contains(command.site())) {
      long startTime = target.getTime();
      target.sleep(Duration.ofSeconds(2));
      if (!checks.hasRefused(command.site(), startTime)) {
        return;
      }
      require(startTime < endTime + FENCE_REMOVAL_MILLIS, "NewPrimaryTakesWrites", command);
    }
  }

  private void recordEffect(OperatorCommand command, CommandOutput output, long startTime) {
    isSettled &= List.of(Kind.HOLD, Kind.PAUSE).contains(command.kind());
    switch (command.kind()) {
      case HOLD -> undoKinds.add(Kind.RELEASE);
      case PAUSE, REMOVE -> undoKinds.add(Kind.RESUME);
      case PROMOTE -> followsPromotion |= command.site() != primary;
      case REJOIN, FAILBACK, SWITCHOVER -> followsPromotion &= output.status() != Status.SUCCEEDED;
      case DROP -> isDropped = true;
      case ERASE -> {
        boolean isErased = output.status() == Status.SUCCEEDED;
        require(!isErased || isDropped || undoKinds.contains(Kind.RESUME), "TenantIsKept", command);
        isDropped |= isErased;
      }
      case PROMOTE_OFFLINE -> {
        isPromotedOffline = true;
        checks.recordDeposition(Site.SOURCE, startTime);
        checks.forgetLastChange();
      }
      default -> {}
    }
  }

  private void recordChange(OperatorCommand command, CommandOutput output, long startTime) {
    Site site = command.site();
    if (output.status() == Status.PENDING) {
      recordPendingRequest(command, startTime);
    } else if (output.status() != Status.SUCCEEDED) {
      if (site != primary && !pendingSites.contains(site) && output.status() == Status.CANCELLED) {
        maybeRecordFence(site);
      }
    } else if (command.kind() == Kind.PROMOTE_OFFLINE) {
      checkOfflineCopy(command);
    } else if (output.bound() != null) {
      recordNewPrimary(command, output.bound(), startTime);
    } else {
      require(site == primary || pendingSites.contains(site), "PrimaryIsReported", command);
    }
  }

  private void recordPendingRequest(OperatorCommand command, long startTime) {
    pendingSites.add(command.site());
    if (command.site() != primary) {
      checks.forgetLastChange();
    }
    if (command.kind() == Kind.PROMOTE) {
      if (pendingPromotion != null && pendingPromotion.site() != command.site()) {
        excusePendingPromotion();
      }
      pendingPromotionTime = pendingPromotion == null ? startTime : pendingPromotionTime;
      pendingPromotion = command;
    }
  }

  private void excusePendingPromotion() {
    checks.excuseLoss(pendingPromotion.site(), pendingPromotionTime);
    pendingPromotion = null;
  }

  private void checkOfflineCopy(OperatorCommand command) {
    try {
      checks.checkCopy(Site.SOURCE, command.keepsCopy() ? 0 : syncPoint);
    } catch (IOException e) {
      log.accept("the source cannot be read: " + e);
    }
  }

  private void recordNewPrimary(OperatorCommand command, LossBound bound, long startTime) {
    Site site = command.site();
    if (pendingPromotion != null && pendingPromotion.site() != site) {
      excusePendingPromotion();
    }
    if (site != primary || command.kind() != Kind.PROMOTE || !pendingSites.isEmpty()) {
      checks.forgetLastChange();
    }
    // A switchover that joins a pending promotion reports the end of that.
    boolean joinsPromotion = pendingPromotion != null && command.kind() != Kind.PROMOTE;
    if (!joinsPromotion) {
      pendingPromotion = null;
    }
    if (site != primary) {
      undrainedPromotionTime = bound.isDrained() || target.hasFaultSince(startTime) ? 0 : startTime;
    }
    primary = site;
    pendingSites.clear();
    try {
      checks.checkBound(site, joinsPromotion ? LossBound.UNKNOWN : bound);
    } catch (IOException e) {
      log.accept("the new primary cannot be read: " + e);
      if (!bound.equals(LossBound.NONE) || joinsPromotion) {
        checks.excuseLoss(site, startTime);
      }
    }
    if (bound.isDrained() && !joinsPromotion) {
      maybeRecordFence(site.getOther());
    }
  }

  /** The servers learn of an offline promotion only later. */
  private void maybeRecordFence(Site site) {
    if (site == Site.REMOTE || !isPromotedOffline) {
      checks.recordFence(site);
    }
  }

  /** Follows the runbooks, and then requires one writable site, its writes and its backups. */
  public void checkRecovery(CommandFault fault) throws IOException, InterruptedException {
    for (Kind kind : undoKinds) {
      callTarget(OperatorCommand.create(kind, primary));
    }
    undoKinds.clear();
    if (fault == CommandFault.REPOSITORY_FULL) {
      // Until a server has recorded a promotion, the deposed site's cuts are listed: a known issue.
      target.sleep(OVERFLOW_CHECK_TIMEOUT);
    }
    if (fault.replacesRepository() && undrainedPromotionTime > 0) {
      // The recovery of a lost promotion may choose either of two writable sites.
      pendingSites.add(primary.getOther());
      checks.recordRequest(primary.getOther());
      checks.excuseLoss(primary.getOther(), undrainedPromotionTime);
    }
    undrainedPromotionTime = 0;
    if (isDropped) {
      callTarget(OperatorCommand.create(Kind.ERASE, primary));
      return;
    }
    if (pendingPromotion != null) {
      if (fault.replacesRepository()) {
        // Its site may have become writable beside the primary, which the recovery then prefers.
        checks.recordDeposition(pendingPromotion.site(), pendingPromotionTime);
      }
      CommandOutput output = runCommand(pendingPromotion.withTimeout(RECOVERY_TIMEOUT));
      require(output.status() != Status.PENDING, "PromotionEnds", output);
      if (pendingPromotion != null) {
        excusePendingPromotion();
      }
    }
    // A repository that loses a running activation leaves the choice of the site to the operator.
    if (isPromotedOffline
        || (fault.replacesRepository() && !pendingSites.isEmpty() && staysReadOnly())) {
      // Servers find the records that the repository lacks within 10 s.
      target.sleep(fault.replacesRepository() ? Duration.ofSeconds(15) : Duration.ZERO);
      chooseSite();
    }
    Site writable = waitForWritableSite();
    require(writable == primary || pendingSites.contains(writable), "PrimaryIsReported", writable);
    primary = writable;
    checks.checkFences();
    checks.checkCopy(primary, Long.MAX_VALUE);
    CommandOutput output = target.waitForRecoveryPoint(RECOVERY_TIMEOUT);
    require(output.status() == Status.SUCCEEDED, "BackupsContinue", output);
    checkRestore();
    syncPoint = Math.max(syncPoint, target.readSyncPoint());
    isSettled = pendingSites.isEmpty();
  }

  private boolean staysReadOnly() throws InterruptedException {
    target.sleep(PROBE_INTERVAL);
    long startTime = target.getTime();
    while (checks.listWritableSites(startTime).isEmpty()) {
      if (target.getTime() > startTime + OperatorCommand.LONG_TIMEOUT.toMillis()) {
        return true;
      }
      target.sleep(PROBE_INTERVAL);
    }
    return false;
  }

  private void chooseSite() throws IOException, InterruptedException {
    OperatorCommand command =
        OperatorCommand.create(Kind.PROMOTE, Site.values()[random.nextInt(2)])
            .withKeptCopy()
            .withTimeout(RECOVERY_TIMEOUT);
    CommandOutput output = runCommand(command);
    require(output.status() == Status.SUCCEEDED, "OperatorChoosesSite", command + ": " + output);
    isPromotedOffline = false;
  }

  /** An interrupted switchover ends by its own timeout, which is within the recovery's. */
  private Site waitForWritableSite() throws IOException, InterruptedException {
    long deadline = target.getTime() + RECOVERY_TIMEOUT.toMillis();
    while (true) {
      long startTime = target.getTime();
      target.sleep(PROBE_INTERVAL);
      List<Site> sites = checks.listWritableSites(startTime);
      if (sites.size() == 1
          && checks.hasRefused(sites.get(0).getOther(), startTime)
          && (pendingSites.isEmpty() || hasEndedRequests(sites.get(0)))) {
        return sites.get(0);
      }
      require(target.getTime() < deadline, "OneSiteIsWritable", sites);
    }
  }

  /** A switchover to the primary is refused while another is pending, and does nothing else. */
  private boolean hasEndedRequests(Site writable) throws IOException, InterruptedException {
    CommandOutput output = callTarget(OperatorCommand.create(Kind.SWITCHOVER, writable).toDryRun());
    if (output.status() != Status.SUCCEEDED || !output.message().isEmpty()) {
      return false;
    }
    if (pendingSites.contains(writable)) {
      primary = writable;
    }
    pendingSites.clear();
    return true;
  }

  private void checkRestore() throws IOException, InterruptedException {
    List<Range<Long>> ranges = target.listRestorableTimes();
    require(!ranges.isEmpty(), "BackupsContinue", "no time is restorable");
    Range<Long> range = ranges.get(random.nextInt(ranges.size()));
    long length = range.upperEndpoint() - range.lowerEndpoint();
    // A third of the cuts are the ends of a range, where the terms change.
    long time =
        range.lowerEndpoint()
            + Math.min(length, Math.max(0, (long) ((1.5 * random.nextDouble() - 0.25) * length)));
    log.accept("restoring %d of %s".formatted(time, ranges));
    try {
      checks.checkRestore(time, target.restoreRows(time));
    } catch (IOException e) {
      require(false, "ListedTimeRestores", e.getMessage());
    }
  }
}
