package dev.tallow.hbase;

import java.util.EnumSet;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.io.compress.Compression.Algorithm;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a site's choice of codec classes. HBase keeps one codec per algorithm and JVM, and looks
 * for the choice only in an hbase-site.xml on the class path.
 */
final class CompressionCodecs {
  private static final Logger LOG = LoggerFactory.getLogger(CompressionCodecs.class);
  private static final Set<Algorithm> CONFIGURED = EnumSet.noneOf(Algorithm.class);

  private CompressionCodecs() {}

  /** The first choice for an algorithm stays, since a codec that is in use cannot be replaced. */
  static synchronized void configure(Configuration configuration) {
    for (Algorithm algorithm : Algorithm.values()) {
      String key = "hbase.io.compress." + algorithm.getName() + ".codec";
      if (configuration.get(key) != null && CONFIGURED.add(algorithm)) {
        try {
          algorithm.reload(configuration);
        } catch (RuntimeException | LinkageError e) {
          LOG.warn("cannot load {}; add its jar to TALLOW_CLASSPATH: {}", key, e.toString());
        }
      }
    }
  }
}
