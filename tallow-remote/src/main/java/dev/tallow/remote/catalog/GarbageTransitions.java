package dev.tallow.remote.catalog;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The changes of a catalog's condemned names, pins and quarantine. */
final class GarbageTransitions {
  private GarbageTransitions() {}

  static Garbage updateGarbage(Garbage garbage, CatalogChange change) {
    long generation = garbage.generation();
    Map<String, Long> condemned = new TreeMap<>(garbage.condemned());
    Map<String, Garbage.Pin> pins = new TreeMap<>(garbage.pins());
    long orphanFloor = garbage.orphanFloor();
    Quarantine quarantine = garbage.quarantine();
    if (change instanceof CatalogChange.Condemn condemn) {
      generation++;
      for (String name : condemn.names()) {
        condemned.putIfAbsent(name, generation);
      }
    } else if (change instanceof CatalogChange.ForgetCondemned forget) {
      condemned.keySet().removeAll(forget.names());
    } else if (change instanceof CatalogChange.SetPin set) {
      pins.compute(set.id(), (id, previous) -> set.pin());
    } else if (change instanceof CatalogChange.AppendUnsent append) {
      quarantine =
          Objects.requireNonNull(quarantine).appendUnsent(append.termNumber(), append.segment());
    } else if (change instanceof CatalogChange.RaiseOrphanFloor raise) {
      orphanFloor = Math.max(orphanFloor, raise.time());
    } else if (change instanceof CatalogChange.SetQuarantine set) {
      quarantine = set.quarantine().equals(Quarantine.EMPTY) ? null : set.quarantine();
    }
    return new Garbage(generation, condemned, pins, orphanFloor, quarantine);
  }
}
