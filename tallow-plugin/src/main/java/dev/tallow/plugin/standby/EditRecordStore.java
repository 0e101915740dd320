package dev.tallow.plugin.standby;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKUtil.ZKUtilOp;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hbase.zookeeper.ZNodePaths;
import org.apache.hbase.thirdparty.com.google.common.collect.MapMaker;

/**
 * Stores the {@link RequiredEdits} of one RegionServer's regions, each in a znode. They must not
 * share the fate of the DataNodes, and ZooKeeper writes many of them in one call. Thread-safe.
 */
final class EditRecordStore {
  private static final String PARENT_ZNODE = "tallow-standby-edits";
  private static final Map<ZKWatcher, EditRecordStore> STORES = new MapMaker().weakKeys().makeMap();

  private final ZKWatcher zooKeeper;
  private final Set<EditRecord> changedRecords = ConcurrentHashMap.newKeySet();

  /** The record of one opening of a region. */
  final class EditRecord {
    private final String path;

    /** Guarded by this record. */
    private final RequiredEdits edits = new RequiredEdits();

    /** Guarded by the store, as are the next two. */
    private boolean mayExist;

    private boolean isCreated;
    private boolean isClosed;

    private EditRecord(RegionInfo region) {
      path =
          ZNodePaths.joinZNode(
              ZNodePaths.joinZNode(zooKeeper.getZNodePaths().baseZNode, PARENT_ZNODE),
              region.getEncodedName());
    }

    /** The change is durable after the next {@link #writeChanges}. */
    void updateEdits(Consumer<RequiredEdits> change) {
      synchronized (this) {
        change.accept(edits);
      }
      changedRecords.add(this);
    }

    /** Applies {@code change}, and makes it durable only if it returns true. */
    void updateAndWriteEdits(Predicate<RequiredEdits> change) throws IOException {
      synchronized (this) {
        if (!change.test(edits)) {
          return;
        }
      }
      changedRecords.add(this);
      writeChanges();
    }

    private synchronized byte[] formatRecord() throws IOException {
      return edits.formatRecord();
    }

    /** Returns what an earlier opening has left, which it does only if it ends without a flush. */
    Optional<RequiredEdits> readPrevious() throws IOException {
      byte[] record = callZooKeeper("read " + path, () -> ZKUtil.getData(zooKeeper, path));
      return record == null ? Optional.empty() : Optional.of(RequiredEdits.parseRecord(record));
    }

    void deleteZnode() throws IOException {
      callZooKeeper(
          "delete " + path,
          () -> {
            ZKUtil.deleteNodeFailSilent(zooKeeper, path);
            return path;
          });
    }

    /** The region must have flushed every edit. Later changes are not written. */
    void closeRecord() throws IOException {
      synchronized (EditRecordStore.this) {
        isClosed = true;
        if (mayExist) {
          deleteZnode();
        }
      }
    }
  }

  private EditRecordStore(ZKWatcher zooKeeper) {
    this.zooKeeper = zooKeeper;
  }

  static EditRecordStore getInstance(ZKWatcher zooKeeper) {
    return STORES.computeIfAbsent(zooKeeper, EditRecordStore::new);
  }

  EditRecord createRecord(RegionInfo region) {
    return new EditRecord(region);
  }

  /** Makes all earlier changes durable. The callers that wait for one write share the next. */
  synchronized void writeChanges() throws IOException {
    List<EditRecord> records = new ArrayList<>(changedRecords);
    records.forEach(changedRecords::remove);
    try {
      callZooKeeper("record the standby's acknowledged edits", () -> writeRecords(records));
    } catch (IOException e) {
      records.forEach(record -> record.isCreated = false);
      changedRecords.addAll(records);
      throw e;
    }
  }

  /** The plugin does not link with ZooKeeper's own classes, such as its exceptions. */
  private static <T> T callZooKeeper(String action, Callable<T> call) throws IOException {
    try {
      return call.call();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted, so cannot %s in ZooKeeper".formatted(action));
    } catch (Exception e) {
      throw new IOException("cannot %s in ZooKeeper".formatted(action), e);
    }
  }

  /** Returns the number of znodes that it has written. */
  private int writeRecords(Collection<EditRecord> records) throws Exception {
    List<ZKUtilOp> updates = new ArrayList<>();
    for (EditRecord record : records) {
      if (!record.isClosed) {
        if (!record.isCreated) {
          record.mayExist = true;
          ZKUtil.createWithParents(zooKeeper, record.path);
          record.isCreated = true;
        }
        updates.add(ZKUtilOp.setData(record.path, record.formatRecord()));
      }
    }
    if (!updates.isEmpty()) {
      ZKUtil.multiOrSequential(zooKeeper, updates, /* runSequentialOnMultiFailure= */ false);
    }
    return updates.size();
  }
}
