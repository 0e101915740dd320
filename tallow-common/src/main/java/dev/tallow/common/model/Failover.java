package dev.tallow.common.model;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a promoted copy, stored in its branch.
 *
 * @param origin the tenant id whose standby was promoted
 * @param syncPoint the copy started with every write of the origin up to this time
 * @param phaseTime when the phase began; it tells the attempts of a failback apart
 * @param backupId the full of the frozen copy, from SENDING on
 * @param protectedFrom the source's first restorable cut after the failback, from PROTECTED on
 * @param error why the current phase has not ended
 */
public record Failover(
    TenantId origin,
    long syncPoint,
    Phase phase,
    long phaseTime,
    @Nullable String backupId,
    long protectedFrom,
    @Nullable String error) {

  /** {@link #TRANSITIONS} has the legal changes. The source is fenced before PROTECTED. */
  public enum Phase {
    /** A server makes the copy writable again. */
    REVERTING,
    /** The copy is writable. An operator requests the failback. */
    PROMOTED,
    /** An agent waits until the source's last writes are restorable. */
    REQUESTED,
    /** A server makes the copy read-only. */
    FREEZING,
    /** A server takes a full of the copy. */
    FROZEN,
    /** An agent builds that full in staging tables, from the source's rows and the differences. */
    SENDING,
    /** An agent replaces the source's tables by the staging tables. */
    STAGED,
    /** An agent waits for the source's re-baseline. */
    REPLACED,
    /** A server restarts the standby, and an agent removes the source's fence. */
    PROTECTED,
    COMPLETE;

    public boolean isBefore(Phase other) {
      return compareTo(other) < 0;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What changes a phase. */
  public enum Trigger {
    /** The server or agent that the phase names has done its work. */
    STEP_ENDED,
    FAILBACK_REQUESTED,
    PROMOTION_REQUESTED
  }

  private static final Map<Trigger, Map<Phase, Phase>> TRANSITIONS =
      Map.of(
          Trigger.STEP_ENDED,
              Map.of(
                  Phase.REVERTING, Phase.PROMOTED,
                  Phase.REQUESTED, Phase.FREEZING,
                  Phase.FREEZING, Phase.FROZEN,
                  Phase.FROZEN, Phase.SENDING,
                  Phase.SENDING, Phase.STAGED,
                  Phase.STAGED, Phase.REPLACED,
                  Phase.REPLACED, Phase.PROTECTED,
                  Phase.PROTECTED, Phase.COMPLETE),
          Trigger.FAILBACK_REQUESTED, Map.of(Phase.PROMOTED, Phase.REQUESTED),
          Trigger.PROMOTION_REQUESTED,
              Map.of(
                  Phase.REQUESTED, Phase.REVERTING,
                  Phase.FREEZING, Phase.REVERTING,
                  Phase.FROZEN, Phase.REVERTING,
                  Phase.SENDING, Phase.REVERTING,
                  Phase.STAGED, Phase.REVERTING,
                  Phase.REPLACED, Phase.REVERTING));

  public boolean allowsTrigger(Trigger trigger) {
    return TRANSITIONS.getOrDefault(trigger, Map.of()).containsKey(phase);
  }

  public boolean isActive() {
    return phase.isBefore(Phase.PROTECTED);
  }

  /** Whether both records describe the same phase of the same attempt. */
  public boolean isSameStep(Failover other) {
    return phase == other.phase && phaseTime == other.phaseTime;
  }

  /** Returns the state after {@code trigger}, which the current phase must allow. */
  public Failover applyTrigger(Trigger trigger, long now) {
    Phase newPhase = TRANSITIONS.getOrDefault(trigger, Map.of()).get(phase);
    if (newPhase == null) {
      throw new IllegalStateException(
          "failover phase %s does not allow %s".formatted(phase, trigger));
    }
    return new Failover(
        origin, syncPoint, newPhase, Math.max(now, phaseTime + 1), backupId, protectedFrom, null);
  }

  public Failover withBackup(String newBackupId) {
    return new Failover(origin, syncPoint, phase, phaseTime, newBackupId, protectedFrom, error);
  }

  public Failover withProtectedFrom(long time) {
    return new Failover(origin, syncPoint, phase, phaseTime, backupId, time, error);
  }

  public Failover withError(@Nullable String newError) {
    return new Failover(origin, syncPoint, phase, phaseTime, backupId, protectedFrom, newError);
  }
}
