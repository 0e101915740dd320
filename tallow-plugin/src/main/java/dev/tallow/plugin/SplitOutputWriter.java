package dev.tallow.plugin;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.regionserver.wal.ProtobufLogWriter;
import org.apache.hadoop.hbase.wal.FSHLogProvider;
import org.slf4j.LoggerFactory;

/**
 * Makes a WAL split fail, so that the master retries it, if one of its output files is deleted with
 * a dropped table or a split parent. HBase stops reading the WAL at that error, and then interprets
 * the {@link FileNotFoundException} of {@link #close} as a WAL that needs no split.
 */
public final class SplitOutputWriter extends ProtobufLogWriter {
  /** Replaces the stock writer, also after a reload of {@code serverConfiguration}. */
  public static void installWriter(Configuration serverConfiguration) {
    String stockClass = ProtobufLogWriter.class.getName();
    String configuredClass = serverConfiguration.getTrimmed(FSHLogProvider.WRITER_IMPL, stockClass);
    if (configuredClass.equals(stockClass)) {
      serverConfiguration.set(FSHLogProvider.WRITER_IMPL, SplitOutputWriter.class.getName());
    } else if (!configuredClass.equals(SplitOutputWriter.class.getName())) {
      LoggerFactory.getLogger(SplitOutputWriter.class)
          .warn(
              "Tallow keeps {}={}, so deleting a region during a WAL split can lose other edits",
              FSHLogProvider.WRITER_IMPL,
              configuredClass);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      super.close();
    } catch (FileNotFoundException e) {
      throw new IOException("the output file was deleted before its close", e);
    }
  }
}
