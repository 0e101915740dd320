package dev.tallow.tests.simulation;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.util.Random;

/**
 * Names runs from the seed, because the order of names decides which deletions a crash cuts off.
 */
record SeededRunFormat(RunFormat format, Random random) implements RunFormat {
  @Override
  public Writer newWriter(Effort effort) {
    Writer writer = format.newWriter(effort);
    return new Writer() {
      @Override
      public void append(String table, Cell cell) {
        writer.append(table, cell);
      }

      @Override
      public long getRawBytes() {
        return writer.getRawBytes();
      }

      @Override
      public Encoded finish() {
        Encoded run = writer.finish();
        ObjectRef object = run.object();
        String name = "%016x.run".formatted(random.nextLong());
        return new Encoded(
            new ObjectRef(name, object.size(), object.checksum(), object.rawBytes()),
            run.content());
      }
    };
  }

  @Override
  public Reader open(ObjectStore store, String directory, ObjectRef object, long runOffset)
      throws IOException {
    return format.open(store, directory, object, runOffset);
  }

  @Override
  public Reader open(String name, byte[] content) throws IOException {
    return format.open(name, content);
  }
}
