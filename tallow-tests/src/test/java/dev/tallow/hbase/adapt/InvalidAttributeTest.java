package dev.tallow.hbase.adapt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens real regions. In the attributes, {@code ~} stands for the package of {@link HRegion}. */
class InvalidAttributeTest {
  private static final byte[] KEY = {'k'};

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BLOCKSIZE=large",
        "hbase.busy.wait.duration=0",
        "hbase.hstore.flush.retries.number=0",
        "hbase.hstore.compaction.max=-1",
        "io.storefile.bloom.error.rate=1",
        "hbase.hash.type=md5",
        "hbase.hregion.compacting.memstore.type=true",
        "hbase.block.compressed.size.predicator=previous",
        "hbase.hstore.engine.class=~compactions.DateTieredCompactionPolicy",
        "hbase.hstore.engine.class=~StripeStoreEngine hbase.store.stripe.splitPartCount=two",
        "hbase.hstore.engine.class=org.apache.hadoop.hbase.mob.MobStoreEngine",
        "hbase.hstore.defaultengine.compactionpolicy.class=~compactions.DateTieredCompactionPolicy",
        "hbase.hregion.memstore.mslab.max.allocation=4194304",
        "hbase.regionserver.memstore.class=~CompactingMemStore",
        "hbase.wal.dir=/missing",
        "COMPRESSION=GZ zlib.compress.level=9"
      })
  void invalidValueIsSuspended(String attributes) throws IOException {
    TableDescriptor table = adaptTable(attributes);

    assertRegionWorks(table);
    assertThat(TableAdapter.listWarnings(table)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hbase.hregion.majorcompaction=0 io.storefile.bloom.error.rate=0.001 hbase.hash.type=JENKINS",
        "hbase.hregion.memstore.mslab.max.allocation=4194304 hbase.hregion.memstore.mslab.chunksize=4194304",
        "hbase.hstore.engine.class=~DateTieredStoreEngine hbase.hstore.defaultengine.compactionpolicy.class=~compactions.DateTieredCompactionPolicy",
        "COMPRESSION=GZ zlib.compress.level=BEST_SPEED"
      })
  void validValuesStay(String attributes) throws IOException {
    TableDescriptor table = adaptTable(attributes);

    assertRegionWorks(table);
    assertThat(TableAdapter.listWarnings(table)).isEmpty();
  }

  private static TableDescriptor adaptTable(String attributes) {
    var family = ColumnFamilyDescriptorBuilder.newBuilder(KEY);
    Splitter.on(' ')
        .withKeyValueSeparator('=')
        .split(attributes.replace("~", HRegion.class.getPackageName() + "."))
        .forEach(family::setValue);
    TableAttributes table =
        TableAttributes.of(
            TableDescriptorBuilder.newBuilder(TableName.valueOf("t"))
                .setColumnFamily(family.build())
                .build());
    AttributeSyntax.suspendInvalidValues(table);
    StoreConflicts.suspendConflictingKeys(table, new Configuration(false));
    return table.toDescriptor();
  }

  private void assertRegionWorks(TableDescriptor table) throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory,
              ColumnFamilyDescriptorBuilder.newBuilder(table.getColumnFamily(KEY)),
              resources);
      region.put(new Put(KEY).addColumn(KEY, KEY, 1, KEY));
      region.flush(true);
      region.compact(true);
      assertThat(LocalFiles.scanCells(region, new Scan())).containsExactly("k/k:k/1=k");
    }
  }
}
