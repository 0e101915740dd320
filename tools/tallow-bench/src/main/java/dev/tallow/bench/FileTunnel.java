package dev.tallow.bench;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.io.ByteStreams;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies files to the remote HDFS through the link emulator, as one zstd stream that keeps its
 * window between files. Both ends run in this process. An outage stalls it and loses nothing.
 */
final class FileTunnel implements Closeable {
  private static final int ZSTD_LEVEL = 9;
  private static final int ZSTD_WINDOW_LOG = 27;
  private static final int CHUNK_BYTES = 256 << 10;

  /** The file name of a message that asks for a sync; its length field holds the mark. */
  private static final String SYNC_MESSAGE = "";

  private final FileSystem remote;
  private final Socket sender;
  private final DataOutputStream output;
  private final Map<String, FSDataOutputStream> files = new ConcurrentHashMap<>();
  private volatile long syncedMark;
  private volatile @Nullable IOException failure;

  /** Connects to {@code proxyPort}, which the emulator forwards to {@code listener}. */
  FileTunnel(ServerSocket listener, int proxyPort, FileSystem remote) throws IOException {
    this.remote = remote;
    sender = new Socket(InetAddress.getLoopbackAddress(), proxyPort);
    Socket receiver = listener.accept();
    output =
        new DataOutputStream(
            new ZstdOutputStream(sender.getOutputStream(), ZSTD_LEVEL).setLong(ZSTD_WINDOW_LOG));
    Thread thread = new Thread(() -> receiveFiles(receiver), "file-receiver");
    thread.setDaemon(true);
    thread.start();
  }

  /** Appends the next {@code byteCount} bytes of {@code input} to the remote {@code file}. */
  void sendBytes(Path file, InputStream input, long byteCount) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    for (long remaining = byteCount; remaining > 0; remaining -= chunk.length) {
      int length = (int) Math.min(remaining, chunk.length);
      ByteStreams.readFully(input, chunk, 0, length);
      output.writeUTF(file.toUri().getPath());
      output.writeLong(length);
      output.write(chunk, 0, length);
    }
  }

  /** Makes {@link #getSyncedMark} return {@code mark} once all earlier bytes are durable. */
  void sendMark(long mark) throws IOException {
    output.writeUTF(SYNC_MESSAGE);
    output.writeLong(mark);
    output.flush();
  }

  long getSyncedMark() throws IOException {
    if (failure != null) {
      throw new IOException("the receiver of the file tunnel failed", failure);
    }
    return syncedMark;
  }

  private void receiveFiles(Socket socket) {
    Set<FSDataOutputStream> unsynced = new HashSet<>();
    try (socket;
        DataInputStream input = new DataInputStream(new ZstdInputStream(socket.getInputStream()))) {
      while (true) {
        String name = input.readUTF();
        long number = input.readLong();
        if (name.equals(SYNC_MESSAGE)) {
          for (FSDataOutputStream file : unsynced) {
            ((HdfsDataOutputStream) file)
                .hsync(EnumSet.of(HdfsDataOutputStream.SyncFlag.UPDATE_LENGTH));
          }
          unsynced.clear();
          syncedMark = number;
          continue;
        }
        FSDataOutputStream file = files.get(name);
        if (file == null) {
          file = remote.create(new Path(name), false);
          files.put(name, file);
        }
        file.write(input.readNBytes((int) number));
        unsynced.add(file);
      }
    } catch (IOException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws IOException {
    sender.close();
    for (FSDataOutputStream file : files.values()) {
      file.close();
    }
  }
}
