package dev.tallow.common.work;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Holds as many objects as were ever in use at once. Unlike a thread-local value, an object with
 * native memory is not leaked when an idle thread exits.
 */
public final class ObjectPool<T> {
  private final Deque<T> idle = new ConcurrentLinkedDeque<>();
  private final Supplier<T> factory;

  public ObjectPool(Supplier<T> factory) {
    this.factory = factory;
  }

  public T acquire() {
    T object = idle.poll();
    return object == null ? factory.get() : object;
  }

  public void release(T object) {
    idle.push(object);
  }
}
