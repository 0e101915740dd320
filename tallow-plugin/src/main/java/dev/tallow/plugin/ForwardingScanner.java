package dev.tallow.plugin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.KeyValueScanner;
import org.apache.hadoop.hbase.regionserver.NonReversedNonLazyKeyValueScanner;
import org.apache.hadoop.hbase.regionserver.ScannerContext;
import org.apache.hadoop.hbase.regionserver.Shipper;

/**
 * Wraps the scanner of a flush or compaction. It is a KeyValueScanner because the MOB compactor
 * releases the blocks that it has read only through that type.
 */
public abstract class ForwardingScanner extends NonReversedNonLazyKeyValueScanner
    implements InternalScanner {
  private final InternalScanner input;

  protected ForwardingScanner(InternalScanner input) {
    this.input = input;
  }

  /** Examines or changes the next cells of the output. */
  protected abstract void processCells(List<Cell> cells, boolean hasMore);

  @Override
  public final boolean next(List<Cell> cells, ScannerContext context) throws IOException {
    int start = cells.size();
    boolean hasMore = input.next(cells, context);
    processCells(start == 0 ? cells : cells.subList(start, cells.size()), hasMore);
    return hasMore;
  }

  /** Invalidates the cells returned so far. */
  @Override
  public void shipped() throws IOException {
    if (input instanceof Shipper shipper) {
      shipper.shipped();
    }
  }

  @Override
  public Cell peek() {
    return ((KeyValueScanner) input).peek();
  }

  @Override
  public Cell next() throws IOException {
    return ((KeyValueScanner) input).next();
  }

  @Override
  public boolean seek(Cell key) throws IOException {
    return ((KeyValueScanner) input).seek(key);
  }

  @Override
  public boolean reseek(Cell key) throws IOException {
    return ((KeyValueScanner) input).reseek(key);
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
