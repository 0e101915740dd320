package dev.tallow.tests.capture;

import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts and delays the calls to a store. */
final class MeteredStore implements ObjectStore {
  final AtomicLong callCount = new AtomicLong();
  final AtomicLong createCount = new AtomicLong();
  final AtomicLong batchBytesWritten = new AtomicLong();
  final AtomicLong bytesRead = new AtomicLong();
  final AtomicLong batchReadCount = new AtomicLong();
  private final ObjectStore store;
  private final NetworkModel network;

  MeteredStore(ObjectStore store, NetworkModel network) {
    this.store = store;
    this.network = network;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    recordCall(10);
    network.awaitWrite(content.length);
    createCount.incrementAndGet();
    if (name.contains("/batches/")) {
      batchBytesWritten.addAndGet(content.length);
    }
    return store.create(name, content);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    recordCall(10);
    store.replace(name, content);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return recordRead(store.read(name));
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    batchReadCount.addAndGet(name.contains("/batches/") ? 1 : 0);
    return recordRead(store.readUpTo(name, offset, maxLength));
  }

  @Override
  public List<ObjectStore.Entry> list(String directory) throws IOException {
    recordCall(1);
    return store.list(directory);
  }

  @Override
  public void delete(String name) throws IOException {
    recordCall(1);
    store.delete(name);
  }

  private byte[] recordRead(byte[] content) {
    recordCall(3);
    network.awaitRead(content.length);
    bytesRead.addAndGet(content.length);
    return content;
  }

  private void recordCall(int roundTripCount) {
    callCount.incrementAndGet();
    network.awaitRoundTrips(roundTripCount);
  }
}
