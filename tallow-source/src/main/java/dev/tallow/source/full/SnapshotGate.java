package dev.tallow.source.full;

import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import java.time.InstantSource;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Limits an agent's snapshots. HBase cleans no archived HFile while any snapshot is being taken, so
 * an agent that takes snapshots continuously pauses for the last fifth of each cycle. Cycles are
 * aligned to the clock, so all busy agents pause together. Thread-safe.
 */
public final class SnapshotGate {
  public static final int PAUSES_PER_CYCLE = 5;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final IntSupplier agentCount;
  private int activeCount;
  private long busySince;
  private long pausedUntil;
  private long lastEnd = Long.MIN_VALUE;

  SnapshotGate(Supplier<Settings> settings, InstantSource clock, IntSupplier agentCount) {
    this.settings = settings;
    this.clock = clock;
    this.agentCount = agentCount;
  }

  /** Returns how many snapshots one of {@code agentCount} agents takes at once. */
  public static int computeAgentLimit(Settings settings, int agentCount) {
    return Math.max(1, settings.get(FullSettings.CONCURRENCY) / agentCount);
  }

  /** Returns whether a snapshot may start now; if so, the caller must {@link #leave}. */
  synchronized boolean tryEnter() {
    long now = clock.millis();
    long pause = settings.get().get(FullSettings.SNAPSHOT_PAUSE).toMillis();
    long busyLimit = (PAUSES_PER_CYCLE - 1) * pause;
    if (activeCount == 0 && lastEnd <= now - pause) {
      busySince = now;
    }
    long cycle = PAUSES_PER_CYCLE * pause;
    if (pause > 0 && now - busySince >= busyLimit && now % cycle >= busyLimit) {
      pausedUntil = now - now % cycle + cycle;
    }
    if (now < pausedUntil
        || activeCount >= computeAgentLimit(settings.get(), agentCount.getAsInt())) {
      return false;
    }
    activeCount++;
    return true;
  }

  synchronized void leave() {
    activeCount--;
    lastEnd = clock.millis();
  }
}
