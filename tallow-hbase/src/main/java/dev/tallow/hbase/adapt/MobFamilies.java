package dev.tallow.hbase.adapt;

import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;

/**
 * Adapts a family that leaves MOB. The compaction that inlined the source's values did not run in a
 * copy, and without IS_MOB, HBase would return that copy's references in place of their values.
 */
final class MobFamilies {
  private MobFamilies() {}

  /** Makes each MOB family of {@code current} resolve its references, and write no new ones. */
  static void keepReferencesReadable(TableDescriptor current, TableAttributes table) {
    for (TableAttributes.Family family : table.families()) {
      ColumnFamilyDescriptor existing = current.getColumnFamily(family.name());
      if (existing != null && existing.isMobEnabled() && !family.toDescriptor().isMobEnabled()) {
        family.values().overrideValue(ColumnFamilyDescriptorBuilder.IS_MOB, "true");
        family
            .values()
            .overrideValue(
                ColumnFamilyDescriptorBuilder.MOB_THRESHOLD, Long.toString(Long.MAX_VALUE));
      }
    }
  }
}
