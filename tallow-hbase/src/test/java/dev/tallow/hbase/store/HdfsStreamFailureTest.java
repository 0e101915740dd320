package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallow.common.store.UnreadableObjectException;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.Progressable;
import org.junit.jupiter.api.Test;

class HdfsStreamFailureTest {
  private static final String READ_ERRORS_KEY = "test.read-errors";
  private static final String NO_SPACE_ERROR = "no space left on device";
  private static final String REPLACED_ERROR = "Blocklist for /repository/report has changed!";
  private static final String MISSING_BLOCK_ERROR = "no live nodes contain the block";
  private static final String CHECKSUM_ERROR = "checksum error";
  private static final byte[] CONTENT = {1, 2, 3};

  /**
   * Calls no NameNode. Every write fails, and each of {@link #READ_ERRORS_KEY} fails one input
   * stream.
   */
  static final class FailingFileSystem extends DistributedFileSystem {
    private int openCount;

    @Override
    public FSDataOutputStream create(
        Path path,
        FsPermission permission,
        EnumSet<CreateFlag> flags,
        int bufferSize,
        short replication,
        long blockSize,
        Progressable progress) {
      IOException failure = new IOException(NO_SPACE_ERROR);
      return new FSDataOutputStream(
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              throw failure;
            }

            @Override
            public void close() throws IOException {
              throw failure;
            }
          },
          null);
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
      throw new EOFException("the NameNode closed the connection");
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) {
      String[] readErrors = getConf().getTrimmedStrings(READ_ERRORS_KEY);
      int streamIndex = openCount++;
      return new FSDataInputStream(
          new FSInputStream() {
            private int position;

            @Override
            public int read() throws IOException {
              if (streamIndex < readErrors.length && position > 0) {
                throw switch (readErrors[streamIndex]) {
                  case MISSING_BLOCK_ERROR ->
                      new BlockMissingException(path.toString(), MISSING_BLOCK_ERROR, position);
                  case CHECKSUM_ERROR -> new ChecksumException(CHECKSUM_ERROR, position);
                  default -> new IOException(readErrors[streamIndex]);
                };
              }
              return position < CONTENT.length ? CONTENT[position++] : -1;
            }

            @Override
            public void seek(long target) {
              position = Math.toIntExact(target);
            }

            @Override
            public long getPos() {
              return position;
            }

            @Override
            public boolean seekToNewSource(long target) {
              return false;
            }
          });
    }
  }

  private static HdfsObjectStore openStore(String... readErrors) throws IOException {
    Configuration configuration = new Configuration(false);
    configuration.set("fs.hdfs.impl", FailingFileSystem.class.getName());
    configuration.setStrings(READ_ERRORS_KEY, readErrors);
    return new HdfsObjectStore(URI.create("hdfs://127.0.0.1:0/repository"), configuration);
  }

  @Test
  void writeFailureIsReportedWhenCloseThrowsTheSameException() throws IOException {
    HdfsObjectStore store = openStore();
    assertThatIOException()
        .isThrownBy(() -> store.create("commit", CONTENT))
        .withMessage(NO_SPACE_ERROR);
    assertThatIOException()
        .isThrownBy(() -> store.createUnique("part", CONTENT))
        .withMessage(NO_SPACE_ERROR);
    assertThatIOException()
        .isThrownBy(() -> store.replace("report", CONTENT))
        .withMessage(NO_SPACE_ERROR);
  }

  @Test
  void objectReplacedDuringItsReadIsReadAgainFromTheStart() throws IOException {
    assertThat(openStore(REPLACED_ERROR).read("report")).isEqualTo(CONTENT);
  }

  @Test
  void replacedObjectIsReadAgainOnlyOnce() throws IOException {
    HdfsObjectStore store = openStore(REPLACED_ERROR, REPLACED_ERROR);
    assertThatIOException().isThrownBy(() -> store.read("report")).withMessage(REPLACED_ERROR);
  }

  @Test
  void closedConnectionDuringAListingIsNotTakenForTruncation() throws IOException {
    HdfsObjectStore store = openStore();

    assertThatIOException()
        .isThrownBy(() -> store.list("keys"))
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void blockWithoutAReadableReplicaNamesItsObject() throws IOException {
    for (String error : List.of(MISSING_BLOCK_ERROR, CHECKSUM_ERROR)) {
      HdfsObjectStore store = openStore(error);
      assertThatIOException()
          .isThrownBy(() -> store.read("packs/1"))
          .isInstanceOfSatisfying(
              UnreadableObjectException.class,
              failure -> assertThat(failure.getObjectName()).isEqualTo("packs/1"));
    }
  }

  @Test
  void otherReadFailureIsNotRetried() throws IOException {
    HdfsObjectStore store = openStore("Could not obtain block");
    assertThatIOException()
        .isThrownBy(() -> store.read("report"))
        .withMessage("Could not obtain block");
  }
}
