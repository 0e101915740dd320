package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "hbase.io.compress.zstd.dictionary, table",
    "hbase.crypto.master.key.name, table",
    "hbase.crypto.keyprovider.parameters, table",
    "hbase.crypto.keyprovider, site"
  })
  void readerTakesKeysButNoClassFromTheTable(String key, String expectedValue) {
    Configuration site = new Configuration(false);
    site.set(key, "site");
    var family = ColumnFamilyDescriptorBuilder.of("f");
    var table =
        TableDescriptorBuilder.newBuilder(TableName.valueOf("t"))
            .setColumnFamily(family)
            .setValue(key, "table")
            .build();

    assertThat(CodecOptions.applyOptions(site, table, family).get(key)).isEqualTo(expectedValue);
  }
}
