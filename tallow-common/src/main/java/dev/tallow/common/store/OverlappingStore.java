package dev.tallow.common.store;

import java.io.IOException;

/** A store that can transfer a new object while another write runs, and publish it afterwards. */
public interface OverlappingStore extends ObjectStore {
  /** Stores what another object will refer to. It runs on its caller's thread. */
  @FunctionalInterface
  interface Prerequisite {
    void run() throws IOException;
  }

  /** As {@link #create}, but the object appears only once {@code prerequisite} has succeeded. */
  boolean createAfter(Prerequisite prerequisite, String name, byte[] content) throws IOException;

  /** As {@link #createAfter} in any {@code store}; most run one write after the other. */
  static boolean createInOrder(
      ObjectStore store, Prerequisite prerequisite, String name, byte[] content)
      throws IOException {
    if (store instanceof OverlappingStore overlapping) {
      return overlapping.createAfter(prerequisite, name, content);
    }
    prerequisite.run();
    return store.create(name, content);
  }
}
