package dev.tallow.remote.catalog;

import com.google.common.collect.Maps;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loops over tenants in which one tenant's failure, such as a missing key, stops no other. */
public final class TenantLoops {
  private static final Logger LOG = LoggerFactory.getLogger(TenantLoops.class);

  private TenantLoops() {}

  /** One tenant's part of a loop. */
  @FunctionalInterface
  public interface Action {
    void run(TenantId tenant) throws IOException, InterruptedException;
  }

  /**
   * Returns each tenant's result, in the order of {@code tenants}. A tenant whose read fails is
   * absent, and its own jobs report that as its stall. Absence means unknown, so it must not cause
   * a deletion.
   */
  public static <T> Map<TenantId, T> readEach(
      Iterable<TenantId> tenants, IoFutures.Mapper<TenantId, T> reader) throws IOException {
    Map<TenantId, T> results = new LinkedHashMap<>();
    for (TenantId tenant : tenants) {
      try {
        results.put(tenant, reader.apply(tenant));
      } catch (IOException e) {
        throwIfInterrupted(e);
        LOG.debug("skipping tenant {}, whose state cannot be read", tenant, e);
      }
    }
    return results;
  }

  /** Lists the tenants that are known to meet {@code condition}; see {@link #readEach}. */
  public static List<TenantId> selectTenants(
      Iterable<TenantId> tenants, IoFutures.Mapper<TenantId, Boolean> condition)
      throws IOException {
    return List.copyOf(
        Maps.filterValues(readEach(tenants, condition), Boolean.TRUE::equals).keySet());
  }

  /** Runs {@code action} for every tenant, and only then throws the first failure. */
  public static void runEach(Iterable<TenantId> tenants, Action action) throws IOException {
    IOException firstFailure = null;
    for (TenantId tenant : tenants) {
      try {
        action.run(tenant);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted at tenant " + tenant);
      } catch (IOException e) {
        throwIfInterrupted(e);
        if (firstFailure == null) {
          firstFailure = new IOException("tenant " + tenant + ": " + e.getMessage(), e);
        }
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  private static void throwIfInterrupted(IOException failure) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw failure;
    }
  }
}
