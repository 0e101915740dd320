package dev.tallow.tests.recovery;

import java.io.IOException;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;

/** A tenant's coprocessor that starts only where {@link #REQUIRED_KEY} is configured. */
public final class SourceBoundObserver implements RegionCoprocessor {
  static final String REQUIRED_KEY = "example.index-service";

  @Override
  @SuppressWarnings("rawtypes") // The signature is HBase's.
  public void start(CoprocessorEnvironment environment) throws IOException {
    if (environment.getConfiguration().get(REQUIRED_KEY) == null) {
      throw new IOException(REQUIRED_KEY + " is not set");
    }
  }
}
