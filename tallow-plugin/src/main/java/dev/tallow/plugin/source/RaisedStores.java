package dev.tallow.plugin.source;

import dev.tallow.plugin.standby.InheritedFileReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;

/** The stores of an opening region that show more than they did at their last opening. */
final class RaisedStores {
  private final HRegion region;
  private final ServerRecorder recorder;
  private final List<PendingRaises.Raise> raises = new ArrayList<>();
  private final Map<String, StoreMarker> markers = new TreeMap<>();

  /** Holds the stores' files. The region must not have accepted a write yet. */
  RaisedStores(HRegion region, ServerRecorder recorder, List<PendingRaises.Raise> pending) {
    this.region = region;
    this.recorder = recorder;
    for (PendingRaises.Raise raise : pending) {
      HStore store = region.getStore(raise.before().getName());
      if (store != null) {
        addRaise(raise, store);
      }
    }
    markers.values().forEach(marker -> recorder.holdStoreFiles(region.getRegionInfo(), marker));
  }

  /** A raise stays pending while the region's descriptor, which may be outdated, lacks it. */
  private void addRaise(PendingRaises.Raise raise, HStore store) {
    FamilyLimits after = FamilyLimits.of(store.getColumnFamilyDescriptor());
    boolean ordered = store.getColumnFamilyDescriptor().isNewVersionBehavior();
    boolean mobEnabled = store.getColumnFamilyDescriptor().isMobEnabled();
    Boolean expectedMobEnabled = raise.mobEnabled();
    if (expectedMobEnabled != null) {
      // A disabled table can have both changes before it opens.
      if (expectedMobEnabled == mobEnabled || raise.procedureId() == PendingRaises.NO_PROCEDURE) {
        Hook.runGuarded(
            () -> checkMobReferences(store),
            cause -> recorder.recordLoss(store.getTableName(), cause));
        raises.add(raise);
      }
    } else if (!mobEnabled
        && store.getStorefiles().stream().anyMatch(MobReferences::listsMobFiles)) {
      // An agent would log the values, where the store returns the references.
      recorder.recordLoss(
          store.getTableName(),
          "family " + after.family() + " has new limits, and MOB references without IS_MOB");
      raises.add(raise);
    } else if (ordered && after.maxVersions() < raise.before().maxVersions()) {
      Hook.runGuarded(
          () -> checkDeletedVersions(store),
          cause -> recorder.recordLoss(store.getTableName(), cause));
      raises.add(raise);
    } else if (ordered && store.getStorefilesCount() > 0) {
      // With any other raise, the family lacked NEW_VERSION_BEHAVIOR before.
      recorder.recordLoss(
          store.getTableName(),
          "family " + after.family() + " had cells when it gained NEW_VERSION_BEHAVIOR");
      raises.add(raise);
    } else if (after.exceeds(raise.before())
        && store.getStorefiles().stream()
            .anyMatch(file -> InheritedFileReader.findReader(file).isPresent())) {
      // An agent would log the extra cells of those files.
      recorder.recordLoss(
          store.getTableName(),
          "family " + after.family() + " has new limits, and files of a restore by cloning");
      raises.add(raise);
    } else if (ordered || after.exceeds(raise.before())) {
      StoreMarker other = markers.get(after.family());
      Set<String> fileNames =
          store.getStorefiles().stream()
              .map(file -> file.getPath().getName())
              .collect(Collectors.toSet());
      markers.put(
          after.family(),
          new StoreMarker(
              raise.before().intersect(other == null ? after : other.before()), after, fileNames));
      raises.add(raise);
    }
  }

  private void checkMobReferences(HStore store) throws IOException {
    if (MobReferences.mayHaveReference(store.getStorefiles())) {
      recorder.recordLoss(
          store.getTableName(),
          "IS_MOB of family %s changed, so reads of its MOB references return other values"
              .formatted(store.getColumnFamilyName()));
    }
  }

  private void checkDeletedVersions(HStore store) throws IOException {
    if (TombstoneSearch.mayHaveVersionTombstone(store.getStorefiles())) {
      recorder.recordLoss(
          store.getTableName(),
          "family %s has NEW_VERSION_BEHAVIOR, and may count deleted versions against its lowered VERSIONS"
              .formatted(store.getColumnFamilyName()));
    }
  }

  /** Must follow the region's open marker and precede its first write. */
  void logMarkers() throws IOException {
    for (StoreMarker marker : markers.values()) {
      marker.appendTo(region);
    }
    raises.forEach(raise -> recorder.removeRaise(region.getRegionInfo(), raise));
  }
}
