package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.source.WalCleaner;
import org.apache.hadoop.hbase.master.region.MasterRegionFactory;
import org.junit.jupiter.api.Test;

class WalCleanerTest {
  private static final String SERVER = "host%2C16020%2C1700000000000";

  @Test
  void neverHoldsTheWalsOfTheMasterOrOfMeta() {
    WalCleaner cleaner = new WalCleaner();
    String wal = SERVER + ".1700000000001";
    assertThat(cleaner.isCandidate(wal)).isTrue();
    assertThat(cleaner.isCandidate(wal + MasterRegionFactory.ARCHIVED_WAL_SUFFIX)).isFalse();
    assertThat(cleaner.isCandidate(SERVER + ".meta.1700000000001.meta")).isFalse();
  }
}
