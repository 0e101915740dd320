package dev.tallow.tests.full;

import com.google.common.reflect.Reflection;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.function.Predicate;

/** Fails the reads of selected objects, as HDFS does for a block without a replica. */
final class LostBlocks {
  private LostBlocks() {}

  static ObjectStore wrapStore(ObjectStore store, Predicate<String> isUnreadable) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().startsWith("read") && isUnreadable.test((String) arguments[0])) {
            throw new UnreadableObjectException(
                (String) arguments[0], new IOException("Could not obtain block"));
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
