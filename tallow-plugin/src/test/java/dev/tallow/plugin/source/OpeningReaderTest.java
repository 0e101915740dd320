package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.File;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hdfs.protocol.NSQuotaExceededException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpeningReaderTest {
  /** Refuses every new file. */
  public static final class FullFileSystem extends RawLocalFileSystem {
    @Override
    public FSDataOutputStream create(Path file, boolean overwrite) throws IOException {
      throw new NSQuotaExceededException("the spool is full");
    }
  }

  /** {@link RecordWriter} ends a hook's wait early only for an exhausted quota. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfTheMasterIsAnExhaustedQuotaIfTheSpoolIsFull(boolean isFull, @TempDir File directory)
      throws IOException {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, new File(directory, "hbase").toURI().toString());
    new ClusterFlags(configuration).markBacklogged("master,host,1,2");
    Configuration spoolConfiguration = new Configuration();
    spoolConfiguration.setBoolean("fs.file.impl.disable.cache", true);
    spoolConfiguration.set(
        "fs.file.impl", (isFull ? FullFileSystem.class : RawLocalFileSystem.class).getName());
    ControlDirectory control =
        new ControlDirectory(new File(directory, "spool").toURI(), spoolConfiguration);
    OpeningReader reader =
        new OpeningReader(
            RegionInfoBuilder.newBuilder(TableName.valueOf("a:t")).build(), configuration);

    Throwable failure = catchThrowable(() -> reader.readGeneration(control));

    assertThat(failure).isInstanceOf(IOException.class);
    assertThat(RecordWriter.isQuotaExceeded(failure)).isEqualTo(isFull);
    assertThat(control.getRecords().listNames("tmp")).isEmpty();
  }
}
