package dev.tallow.hbase.adapt;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.mob.DefaultMobStoreCompactor;
import org.apache.hadoop.hbase.mob.DefaultMobStoreFlusher;
import org.apache.hadoop.hbase.mob.MobStoreEngine;
import org.apache.hadoop.hbase.regionserver.CompactingMemStore;
import org.apache.hadoop.hbase.regionserver.DateTieredStoreEngine;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.MemStoreLAB;
import org.apache.hadoop.hbase.regionserver.StoreEngine;
import org.apache.hadoop.hbase.regionserver.StoreUtils;
import org.apache.hadoop.hbase.regionserver.compactions.DateTieredCompactionPolicy;

/** Finds the attributes that are valid by themselves, and together keep a store from opening. */
final class StoreConflicts {
  private StoreConflicts() {}

  /** Requires that {@link AttributeSyntax} has suspended the invalid values of {@code table}. */
  static void suspendConflictingKeys(TableAttributes table, Configuration site) {
    for (TableAttributes.Family family : table.families()) {
      ColumnFamilyDescriptor descriptor = family.toDescriptor();
      Configuration store =
          StoreUtils.createStoreConfiguration(site, table.toDescriptor(), descriptor);
      for (String key : listConflictingKeys(store, descriptor)) {
        table.listStoreMaps(family).forEach(map -> map.suspendKey(key));
      }
    }
  }

  private static List<String> listConflictingKeys(
      Configuration store, ColumnFamilyDescriptor family) {
    List<String> keys = new ArrayList<>();
    if (store.getInt(MemStoreLAB.MAX_ALLOC_KEY, MemStoreLAB.MAX_ALLOC_DEFAULT)
        > store.getInt(MemStoreLAB.CHUNK_SIZE_KEY, MemStoreLAB.CHUNK_SIZE_DEFAULT)) {
      keys.addAll(List.of(MemStoreLAB.MAX_ALLOC_KEY, MemStoreLAB.CHUNK_SIZE_KEY));
    }
    String memoryPolicy =
        Objects.toString(
            family.getInMemoryCompaction(),
            store.get(CompactingMemStore.COMPACTING_MEMSTORE_TYPE_KEY, "NONE"));
    if (hasWrongClass(
        store,
        HStore.MEMSTORE_CLASS_NAME,
        CompactingMemStore.class,
        !memoryPolicy.equalsIgnoreCase("NONE"))) {
      keys.add(HStore.MEMSTORE_CLASS_NAME);
    }
    String engineKey = StoreEngine.STORE_ENGINE_CLASS_KEY;
    String engine =
        family.isMobEnabled()
            ? MobStoreEngine.class.getName()
            : store.get(engineKey, DefaultStoreEngine.class.getName());
    String policyKey = DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY;
    if (ConfigurationSyntax.findClass(engine)
        .map(DateTieredStoreEngine.class::isAssignableFrom)
        .filter(tiered -> hasWrongClass(store, policyKey, DateTieredCompactionPolicy.class, tiered))
        .isPresent()) {
      keys.add(policyKey);
    }
    if (!family.isMobEnabled()) {
      List<String> mobClasses =
          List.of(
              MobStoreEngine.class.getName(),
              DefaultMobStoreFlusher.class.getName(),
              DefaultMobStoreCompactor.class.getName());
      for (String key :
          List.of(
              engineKey,
              DefaultStoreEngine.DEFAULT_STORE_FLUSHER_CLASS_KEY,
              DefaultStoreEngine.DEFAULT_COMPACTOR_CLASS_KEY)) {
        if (mobClasses.contains(store.get(key, ""))) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  /** The class of {@code key} must extend {@code type} if {@code expected}, and otherwise not. */
  private static boolean hasWrongClass(
      Configuration store, String key, Class<?> type, boolean expected) {
    return ConfigurationSyntax.findClass(store.get(key, ""))
        .filter(actual -> type.isAssignableFrom(actual) != expected)
        .isPresent();
  }
}
