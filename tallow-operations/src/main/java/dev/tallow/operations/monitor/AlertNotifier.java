package dev.tallow.operations.monitor;

import com.google.common.collect.Sets;
import dev.tallow.common.config.MonitoringSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Delivers one site's alerts at least once. What was delivered is committed after each delivery, so
 * a restart or a new owner repeats at most one alert. Not thread-safe.
 */
public final class AlertNotifier {
  /** A webhook that is configured later is not sent the losses from before this. */
  private static final Duration INITIAL_LOOKBACK = Duration.ofHours(1);

  /** A time further ahead is from a wrong clock. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);

  private static final String TIME_SEPARATOR = "#";

  private final AlertSource source;
  private final Sink sink;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final CommitLog<Delivered, Delivered> log;

  /** For each condition, since when it differs from what was delivered. */
  private final Map<String, Long> changeTimes = new HashMap<>();

  /** The failed deliveries of the current pass, by alert name. */
  private final Map<String, IOException> rejections = new TreeMap<>();

  /** The receiver of alerts. */
  @FunctionalInterface
  public interface Sink {
    void deliver(Alert alert) throws IOException, InterruptedException;
  }

  /**
   * What the receiver has acknowledged. As a change, it replaces the state.
   *
   * @param lossTimes the time of the newest delivered event, by type and tenant. An event from a
   *     clock that was ahead has an entry of its own.
   * @param firing the conditions that fire once {@code pending} is delivered
   * @param pending not acknowledged yet, oldest first; absent before format 4
   */
  public record Delivered(
      long since, Set<String> firing, Map<String, Long> lossTimes, List<Transition> pending) {
    /** Three transitions include a firing and its end, whichever came first. */
    private static final int MAX_PENDING_PER_CONDITION = 3;

    public Delivered {
      pending = Objects.requireNonNullElse(pending, List.of());
    }

    boolean hasDelivered(Event event) {
      return event.time() <= lossTimes.getOrDefault(getKey(event), since)
          || lossTimes.containsKey(getKey(event) + TIME_SEPARATOR + event.time());
    }

    /**
     * Replaces each bound that lies ahead of {@code now}, which would hide later losses. Losses
     * within {@link #INITIAL_LOOKBACK} may then be delivered again.
     */
    Delivered withoutFutureBounds(long now) {
      long limit = now + MAX_CLOCK_LEAD.toMillis();
      long bound = now - INITIAL_LOOKBACK.toMillis();
      Map<String, Long> times = new TreeMap<>(lossTimes);
      lossTimes.forEach(
          (key, time) -> {
            if (time > limit && !key.contains(TIME_SEPARATOR)) {
              times.put(key + TIME_SEPARATOR + time, time);
              times.put(key, bound);
            }
          });
      return new Delivered(since == 0 || since > now ? bound : since, firing, times, pending);
    }

    Delivered addTransition(Transition transition) {
      Set<String> names = new TreeSet<>(firing);
      boolean changes =
          transition.state() == Alert.State.FIRING
              ? names.add(transition.name())
              : names.remove(transition.name());
      if (!changes) {
        return this;
      }
      List<Transition> queue = new ArrayList<>(pending);
      List<Transition> earlier =
          pending.stream().filter(other -> other.name().equals(transition.name())).toList();
      if (earlier.size() < MAX_PENDING_PER_CONDITION) {
        queue.add(transition);
      } else {
        queue.remove(queue.lastIndexOf(earlier.get(earlier.size() - 1)));
      }
      return new Delivered(since, names, lossTimes, queue);
    }
  }

  /** A condition began or ended. */
  public record Transition(String name, Alert.State state, String text) {}

  public AlertNotifier(
      AlertSource source,
      Sink sink,
      Storage storage,
      Supplier<Settings> settings,
      InstantSource clock) {
    this.source = source;
    this.sink = sink;
    this.settings = settings;
    this.clock = clock;
    this.log = storage.logs().open("monitoring/alerts", new Machine());
  }

  public void runOnce() throws IOException, InterruptedException {
    long now = clock.millis();
    log.commit(
        state -> {
          Delivered corrected = state.withoutFutureBounds(now);
          return corrected.equals(state) ? List.of() : List.of(corrected);
        });
    rejections.clear();
    try {
      deliverLosses();
    } finally {
      recordTransitions();
    }
    deliverTransitions();
    if (!rejections.isEmpty()) {
      throw rejections.values().iterator().next();
    }
  }

  private void deliverLosses() throws IOException, InterruptedException {
    Delivered delivered = log.getCached().state();
    Map<Event.Type, List<Event>> eventsByType =
        source.listLosses().stream()
            .filter(event -> !delivered.hasDelivered(event))
            .collect(Collectors.groupingBy(Event::type, TreeMap::new, Collectors.toList()));
    for (List<Event> events : eventsByType.values()) {
      List<String> tenants =
          events.stream().map(Event::tenant).filter(Objects::nonNull).distinct().sorted().toList();
      Event first = events.get(0);
      String text =
          "%s%s%s; run 'tallow events'"
              .formatted(
                  first.tenant() == null ? "" : "tenant " + first.tenant() + ": ",
                  first.message(),
                  events.size() == 1 ? "" : " (and " + (events.size() - 1) + " more)");
      if (!tryDeliver(first.type().toString(), Alert.State.FIRING, tenants, text)) {
        continue;
      }
      long limit = clock.millis() + MAX_CLOCK_LEAD.toMillis();
      log.commit(
          state -> {
            Map<String, Long> times = new TreeMap<>(state.lossTimes());
            for (Event event : events) {
              String suffix = event.time() > limit ? TIME_SEPARATOR + event.time() : "";
              times.merge(getKey(event) + suffix, event.time(), Math::max);
            }
            return List.of(new Delivered(state.since(), state.firing(), times, state.pending()));
          });
    }
  }

  /**
   * Commits each change of a condition before it is sent, because a failed post may have arrived.
   */
  private void recordTransitions() throws IOException, InterruptedException {
    Map<String, String> conditions = source.readConditions();
    Set<String> changed =
        new TreeSet<>(
            Sets.symmetricDifference(conditions.keySet(), log.getCached().state().firing()));
    changeTimes.keySet().retainAll(changed);
    long now = clock.millis();
    long delayMillis = settings.get().get(MonitoringSettings.ALERT_DELAY).toMillis();
    for (String name : changed) {
      if (now - changeTimes.computeIfAbsent(name, key -> now) < delayMillis) {
        continue;
      }
      Transition transition =
          new Transition(
              name,
              conditions.containsKey(name) ? Alert.State.FIRING : Alert.State.RESOLVED,
              conditions.getOrDefault(name, "resolved"));
      log.commit(state -> List.of(state.addTransition(transition)));
      changeTimes.remove(name);
    }
  }

  private void deliverTransitions() throws IOException, InterruptedException {
    for (Transition transition : log.getCached().state().pending()) {
      if (!tryDeliver(transition.name(), transition.state(), List.of(), transition.text())) {
        continue;
      }
      log.commit(
          state -> {
            List<Transition> pending = new ArrayList<>(state.pending());
            pending.remove(transition);
            return List.of(
                new Delivered(state.since(), state.firing(), state.lossTimes(), pending));
          });
    }
  }

  /** After a failure, later alerts of that {@code name} wait, so that they stay in order. */
  private boolean tryDeliver(String name, Alert.State state, List<String> tenants, String text)
      throws InterruptedException {
    if (rejections.containsKey(name)) {
      return false;
    }
    try {
      sink.deliver(
          new Alert(
              clock.instant(),
              source.getSite(),
              name,
              state,
              tenants,
              "Tallow " + name + ": " + text));
      return true;
    } catch (IOException e) {
      rejections.put(name, e);
      return false;
    }
  }

  private static String getKey(Event event) {
    return event.type() + "/" + Objects.requireNonNullElse(event.tenant(), "");
  }

  private static final class Machine implements CommitLog.StateMachine<Delivered, Delivered> {
    @Override
    public Class<Delivered> getStateType() {
      return Delivered.class;
    }

    @Override
    public Class<Delivered> getChangeType() {
      return Delivered.class;
    }

    @Override
    public Delivered getInitialState() {
      return new Delivered(0, Set.of(), Map.of(), List.of());
    }

    @Override
    public Delivered apply(Delivered state, Delivered change) {
      return change;
    }
  }
}
