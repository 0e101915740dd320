package dev.tallow.core.work;

import java.io.IOException;

/** One pass of background work. */
@FunctionalInterface
public interface Task {
  void run() throws IOException, InterruptedException;
}
