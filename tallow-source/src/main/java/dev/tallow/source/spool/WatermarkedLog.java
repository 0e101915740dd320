package dev.tallow.source.spool;

import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.FactStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A queue's commit log, advanced to its durable {@link Watermark}, which each commit includes. */
final class WatermarkedLog implements CommitLog<SpoolState, SpoolChange> {
  private final String name;
  private final CommitLog<SpoolState, SpoolChange> log;
  private final FactStore<String, Watermark> watermarks;

  /** Callers compare states by identity to find out whether anything has changed. */
  private volatile @Nullable View lastView;

  private record View(SpoolState stored, Watermark watermark, SpoolState advanced) {}

  WatermarkedLog(
      String name,
      CommitLog<SpoolState, SpoolChange> log,
      FactStore<String, Watermark> watermarks) {
    this.name = name;
    this.log = log;
    this.watermarks = watermarks;
  }

  @Override
  public Versioned<SpoolState> refresh() throws IOException {
    watermarks.refresh();
    return advanceState(log.refresh());
  }

  @Override
  public Versioned<SpoolState> getCached() throws IOException {
    return advanceState(log.getCached());
  }

  @Override
  public Versioned<SpoolState> getRecent() throws IOException {
    watermarks.findRecent(name);
    return advanceState(log.getRecent());
  }

  @Override
  public Versioned<SpoolState> commit(Function<SpoolState, List<SpoolChange>> decision)
      throws IOException {
    watermarks.refresh();
    Watermark watermark = watermarks.findCached(name);
    if (watermark == null) {
      return advanceState(log.commit(decision));
    }
    return advanceState(
        log.commit(
            stored -> {
              List<SpoolChange> changes = decision.apply(watermark.advanceState(stored));
              return changes.isEmpty()
                  ? changes
                  : Stream.concat(watermark.listChanges(stored).stream(), changes.stream())
                      .toList();
            }));
  }

  /** See {@link TenantSpool#getSealedTime}. */
  long getSealedTime() throws IOException {
    Watermark watermark = watermarks.findRecent(name);
    SpoolState state = getCached().state();
    return watermark != null && watermark.tenant().equals(state.tenant())
        ? Math.max(state.sealedTo(), watermark.sealedTo())
        : state.sealedTo();
  }

  @SuppressWarnings("ReferenceEquality")
  private Versioned<SpoolState> advanceState(Versioned<SpoolState> stored) throws IOException {
    Watermark watermark = watermarks.findCached(name);
    if (watermark == null) {
      return stored;
    }
    View view = lastView;
    if (view == null || view.stored() != stored.state() || !view.watermark().equals(watermark)) {
      view = new View(stored.state(), watermark, watermark.advanceState(stored.state()));
      lastView = view;
    }
    return new Versioned<>(stored.version(), view.advanced());
  }
}
