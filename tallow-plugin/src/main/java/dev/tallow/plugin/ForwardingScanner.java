package dev.tallow.plugin;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.KeyValueScanner;
import org.apache.hadoop.hbase.regionserver.NonReversedNonLazyKeyValueScanner;
import org.apache.hadoop.hbase.regionserver.ScannerContext;
import org.apache.hadoop.hbase.regionserver.Shipper;
import org.slf4j.LoggerFactory;

/**
 * Wraps the scanner of a flush or compaction. It is a KeyValueScanner because the MOB compactor
 * releases the blocks that it has read only through that type.
 */
public abstract class ForwardingScanner extends NonReversedNonLazyKeyValueScanner
    implements InternalScanner {
  private final InternalScanner input;
  private final Consumer<Throwable> failureHandler;
  private boolean failed;

  protected ForwardingScanner(InternalScanner input) {
    this(
        input,
        failure ->
            LoggerFactory.getLogger(ForwardingScanner.class)
                .error("A Tallow scanner failed", failure));
  }

  /**
   * An exception in a flush aborts the server. So a failure of {@link #processCells} goes to {@code
   * failureHandler}, and the remaining cells pass unchanged.
   */
  protected ForwardingScanner(InternalScanner input, Consumer<Throwable> failureHandler) {
    this.input = input;
    this.failureHandler = failureHandler;
  }

  /**
   * Examines or changes the next cells of the output.
   *
   * @throws InterruptedIOException to cancel a compaction
   */
  protected abstract void processCells(List<Cell> cells, boolean hasMore)
      throws InterruptedIOException;

  @Override
  public final boolean next(List<Cell> cells, ScannerContext context) throws IOException {
    int start = cells.size();
    boolean hasMore = input.next(cells, context);
    try {
      if (!failed) {
        processCells(start == 0 ? cells : cells.subList(start, cells.size()), hasMore);
      }
    } catch (RuntimeException | Error e) {
      failed = true;
      failureHandler.accept(e);
    }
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
