package dev.tallow.bench;

import com.google.common.util.concurrent.Futures;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hbase.wal.WALStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * Replays one table's puts up to {@code time} from copied WALs into {@code target}. Files are
 * replayed in parallel, which is right because the traffic's puts carry distinct timestamps. The
 * puts skip the target's WAL, and one flush makes them durable.
 */
record WalReplay(Connection remote, TableName table, TableName target, long time) {
  void replayFiles(FileSystem fileSystem, List<Path> wals) throws IOException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (Admin admin = remote.getAdmin()) {
      for (Future<Long> replay :
          wals.stream().map(wal -> executor.submit(() -> replayFile(fileSystem, wal))).toList()) {
        Futures.getChecked(replay, IOException.class);
      }
      admin.flush(target);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Returns the number of entries replayed. */
  private long replayFile(FileSystem fileSystem, Path wal) throws IOException {
    long entryCount = 0;
    try (BufferedMutator mutator = remote.getBufferedMutator(target);
        WALStreamReader reader =
            WALFactory.createStreamReader(fileSystem, wal, remote.getConfiguration())) {
      for (WAL.Entry entry = readEntry(reader); entry != null; entry = readEntry(reader)) {
        if (entry.getKey().getTableName().equals(table) && entry.getKey().getWriteTime() <= time) {
          mutator.mutate(buildPuts(entry.getEdit()));
          entryCount++;
        }
      }
    }
    return entryCount;
  }

  /** A copy that is still growing can end inside an entry, which was not acknowledged by then. */
  private static WAL.@Nullable Entry readEntry(WALStreamReader reader) throws IOException {
    try {
      return reader.next();
    } catch (EOFException e) {
      return null;
    }
  }

  private static List<Put> buildPuts(WALEdit edit) throws IOException {
    List<Put> puts = new ArrayList<>();
    Put put = null;
    for (Cell cell : edit.getCells()) {
      if (WALEdit.isMetaEditFamily(cell)) {
        continue;
      }
      if (put == null || !CellUtil.matchingRows(cell, put.getRow())) {
        put = new Put(CellUtil.cloneRow(cell)).setDurability(Durability.SKIP_WAL);
        puts.add(put);
      }
      put.add(cell);
    }
    return puts;
  }
}
