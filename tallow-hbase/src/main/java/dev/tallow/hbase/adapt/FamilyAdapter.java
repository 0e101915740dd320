package dev.tallow.hbase.adapt;

import com.google.common.primitives.Ints;
import dev.tallow.common.model.RefusedException;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.DateTieredStoreEngine;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.StoreEngine;
import org.apache.hadoop.hbase.regionserver.StoreUtils;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.regionserver.compactions.ExploringCompactionPolicy;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;
import org.apache.hadoop.hbase.security.EncryptionUtil;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.util.BloomFilterUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CompressionTest;

/** Adapts how one family stores its cells. Nothing here changes which cells a scan returns. */
record FamilyAdapter(SiteProbe probe, TableAttributes table, TableAttributes.Family family) {
  private static final List<String> CODEC_KEYS =
      List.of(
          ColumnFamilyDescriptorBuilder.COMPRESSION,
          ColumnFamilyDescriptorBuilder.COMPRESSION_COMPACT,
          ColumnFamilyDescriptorBuilder.COMPRESSION_COMPACT_MAJOR,
          ColumnFamilyDescriptorBuilder.COMPRESSION_COMPACT_MINOR);
  private static final String POLICY_KEY = DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY;
  private static final String TIERING_KEY = "hbase.hstore.datatiering.type";
  private static final int MIN_FIFO_BLOCKING_FILE_COUNT = 1000;

  /** Replaces a codec that the site or this process lacks by GZ, which needs only the JDK. */
  void adaptCodecs() throws IOException {
    for (String key : CODEC_KEYS) {
      String codec = family.values().findValue(key);
      if (codec != null
          && !codec.equalsIgnoreCase("NONE")
          && !(CompressionTest.testCompression(codec) && probe.acceptsFamilyValue(key, codec))) {
        family.values().overrideValue(key, Compression.Algorithm.GZ.name());
      }
    }
  }

  /**
   * Suspends a data key that the site's master key cannot unwrap; HBase then generates its own.
   *
   * @throws RefusedException if the site cannot encrypt, since the cells must not be stored in
   *     plain text
   */
  void adaptEncryption() throws IOException {
    String cipher = family.values().findValue(ColumnFamilyDescriptorBuilder.ENCRYPTION);
    if (cipher == null) {
      return;
    }
    Configuration configuration = probe.connection().getConfiguration();
    try {
      EncryptionUtil.createEncryptionContext(configuration, family.toDescriptor());
    } catch (IOException | RuntimeException e) {
      family.values().suspendKey(ColumnFamilyDescriptorBuilder.ENCRYPTION_KEY);
    }
    try {
      // Only a flush uses the master key, and a failed flush aborts its RegionServer.
      EncryptionUtil.wrapKey(
          configuration,
          configuration.get(
              HConstants.CRYPTO_MASTERKEY_NAME_CONF_KEY, User.getCurrent().getShortName()),
          EncryptionUtil.createEncryptionContext(configuration, family.toDescriptor()).getKey());
    } catch (IOException | RuntimeException e) {
      throw refuseCipher(cipher, e.toString());
    }
    if (!probe.acceptsFamilyValue(ColumnFamilyDescriptorBuilder.ENCRYPTION, cipher)) {
      throw refuseCipher(cipher, "the master refuses the cipher");
    }
  }

  private RefusedException refuseCipher(String cipher, String cause) {
    return new RefusedException(
        "family %s of table %s has ENCRYPTION=%s, which this site cannot write (%s); set hbase.crypto.keyprovider and any master key in its hbase-site.xml"
            .formatted(
                Bytes.toStringBinary(family.name()),
                table.name().getQualifierAsString(),
                cipher,
                cause));
  }

  /** Replaces the options with which every flush fails. A bulk-loaded family never flushes. */
  void adaptFileFormat() {
    Configuration store =
        StoreUtils.createStoreConfiguration(
            probe.connection().getConfiguration(), table.toDescriptor(), family.toDescriptor());
    try {
      BloomFilterUtil.getBloomFilterParam(family.toDescriptor().getBloomFilterType(), store);
    } catch (IllegalArgumentException e) {
      family
          .values()
          .overrideValue(ColumnFamilyDescriptorBuilder.BLOOMFILTER, BloomType.ROW.name());
    }
    // HBase 2.6 declares this encoding and has no implementation of it.
    if ("PREFIX_TREE"
        .equalsIgnoreCase(
            family.values().findValue(ColumnFamilyDescriptorBuilder.INDEX_BLOCK_ENCODING))) {
      family.values().overrideValue(ColumnFamilyDescriptorBuilder.INDEX_BLOCK_ENCODING, "NONE");
    }
  }

  /**
   * Meets the checks that HBase cannot switch off. The source may have met them by its
   * hbase-site.xml, or by a TTL that a restore removes.
   */
  void adaptCompaction() {
    if (family.toDescriptor().getTimeToLive() == HConstants.FOREVER) {
      suspendFifoCompaction();
    }
    String blockingKey = HStore.BLOCKING_STOREFILES_KEY;
    int blockingFileCount =
        table
            .findStoreValue(family, blockingKey)
            .map(Ints::tryParse)
            .orElseGet(() -> probe.connection().getConfiguration().getInt(blockingKey, 0));
    if (usesFifoCompaction() && blockingFileCount < MIN_FIFO_BLOCKING_FILE_COUNT) {
      family
          .configuration()
          .overrideValue(blockingKey, Integer.toString(MIN_FIFO_BLOCKING_FILE_COUNT));
    }
    if (!findStoreEngine().equals(DateTieredStoreEngine.class.getName())) {
      table.listStoreMaps(family).stream()
          .filter(map -> "TIME_RANGE".equals(map.findValue(TIERING_KEY)))
          .forEach(map -> map.suspendKey(TIERING_KEY));
    }
  }

  private String findStoreEngine() {
    return table
        .findStoreValue(family, StoreEngine.STORE_ENGINE_CLASS_KEY)
        .orElseGet(
            () ->
                probe.connection().getConfiguration().get(StoreEngine.STORE_ENGINE_CLASS_KEY, ""));
  }

  /** The stripe engine ignores a request for a major compaction. */
  void suspendStripeCompaction() {
    if (findStoreEngine().equals(StripeStoreEngine.class.getName())) {
      family.values().suspendKey(StoreEngine.STORE_ENGINE_CLASS_KEY);
      family
          .configuration()
          .overrideValue(StoreEngine.STORE_ENGINE_CLASS_KEY, DefaultStoreEngine.class.getName());
    }
  }

  void suspendFifoCompaction() {
    if (usesFifoCompaction()) {
      family.values().suspendKey(POLICY_KEY);
      family.configuration().overrideValue(POLICY_KEY, ExploringCompactionPolicy.class.getName());
    }
  }

  private boolean usesFifoCompaction() {
    return table
        .findStoreValue(family, POLICY_KEY)
        .filter(FIFOCompactionPolicy.class.getName()::equals)
        .isPresent();
  }
}
