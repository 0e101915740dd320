package dev.tallow.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Starts the full again whenever it completes, so that a small table keeps the link busy. */
final class RepeatingFullSystem implements SystemUnderTest {
  private final SystemUnderTest delegate;
  private String fullTenant = "";
  private long fullStartNanos;

  RepeatingFullSystem(SystemUnderTest delegate) {
    this.delegate = delegate;
  }

  @Override
  public List<Progress> getProgress(List<String> tenants) throws IOException, InterruptedException {
    return delegate.getProgress(tenants);
  }

  @Override
  public Retention measureRetention() throws IOException {
    return delegate.measureRetention();
  }

  @Override
  public long getRetentionCap() {
    return delegate.getRetentionCap();
  }

  @Override
  public void startFull(String tenant) throws IOException, InterruptedException {
    fullTenant = tenant;
    fullStartNanos = System.nanoTime();
    delegate.startFull(tenant);
  }

  @Override
  public boolean isFullComplete() throws IOException, InterruptedException {
    if (delegate.isFullComplete()) {
      System.err.printf(
          "The full completed in %d s; starting the next%n",
          Duration.ofNanos(System.nanoTime() - fullStartNanos).toSeconds());
      startFull(fullTenant);
    }
    return false;
  }

  @Override
  public String restoreTenant(String tenant, long time) throws IOException, InterruptedException {
    return delegate.restoreTenant(tenant, time);
  }
}
