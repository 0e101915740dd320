package dev.tallow.common.work;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures this process's speed: the fraction of the time in which a thread that is due can run.
 * Unlike the duration of a job, it depends neither on the job's input nor on other hosts.
 * Thread-safe.
 */
public final class SpeedMeter {
  /** The operation whose duration is the longest time in which this process did not run. */
  public static final String PAUSE = "pause";

  /** Shorter than a scheduler's time slice, so that the wait for one counts. */
  static final Duration TICK_INTERVAL = Duration.ofMillis(2);

  /** The time constant of the average. A single pause of 2 s lowers the speed to 0.6. */
  private static final Duration AVERAGING_TIME = Duration.ofSeconds(4);

  private final LongSupplier nanoClock;
  private final LongSupplier cpuNanosPerCore;
  private long tickNanos;
  private long tickCount;
  private long pauseNanos;
  private long measurementNanos;
  private long measurementCpuNanos;
  private double speed = 1;

  /**
   * What a process has measured of itself.
   *
   * @param speed between 0 and 1
   * @param durationsMillis by operation, the longest run since the previous measurement
   */
  public record Measurement(double speed, Map<String, Long> durationsMillis) {}

  /** {@code cpuNanosPerCore} returns the process's CPU time, divided by its number of cores. */
  public SpeedMeter(LongSupplier nanoClock, LongSupplier cpuNanosPerCore) {
    this.nanoClock = nanoClock;
    this.cpuNanosPerCore = cpuNanosPerCore;
    tickNanos = nanoClock.getAsLong();
    measurementNanos = tickNanos;
    measurementCpuNanos = cpuNanosPerCore.getAsLong();
  }

  /** Returns a meter of this JVM, whose thread stops with {@code tasks}. */
  public static SpeedMeter start(TaskRunner tasks) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    ProcessHandle process = ProcessHandle.current();
    SpeedMeter meter =
        new SpeedMeter(
            System::nanoTime,
            () -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / coreCount);
    tasks.repeat(
        "speed-meter",
        () -> TICK_INTERVAL,
        () -> {
          while (true) {
            Thread.sleep(TICK_INTERVAL.toMillis());
            meter.recordTick();
          }
        });
    return meter;
  }

  synchronized void recordTick() {
    long now = nanoClock.getAsLong();
    pauseNanos = Math.max(pauseNanos, now - tickNanos);
    tickNanos = now;
    tickCount++;
  }

  /** Returns the speed, and {@code durationsMillis} with {@link #PAUSE} added. */
  public Measurement measureSpeed(Map<String, Long> durationsMillis) {
    long cpuNanos = cpuNanosPerCore.getAsLong();
    synchronized (this) {
      long now = nanoClock.getAsLong();
      double elapsedNanos = Math.max(1, now - measurementNanos);
      // A process whose own threads delay the ticks is busy, and its work would delay any other.
      long availableNanos =
          Math.max(tickCount * TICK_INTERVAL.toNanos(), cpuNanos - measurementCpuNanos);
      double weight = 1 - Math.exp(-elapsedNanos / AVERAGING_TIME.toNanos());
      speed += weight * (Math.min(1, availableNanos / elapsedNanos) - speed);
      Map<String, Long> durations = new HashMap<>(durationsMillis);
      durations.put(PAUSE, Duration.ofNanos(Math.max(pauseNanos, now - tickNanos)).toMillis());
      measurementNanos = now;
      measurementCpuNanos = cpuNanos;
      tickCount = 0;
      pauseNanos = 0;
      return new Measurement(speed, durations);
    }
  }
}
