package dev.tallow.common.work;

import java.io.IOException;

/** One pass of background work. */
@FunctionalInterface
public interface Task {
  void run() throws IOException, InterruptedException;
}
