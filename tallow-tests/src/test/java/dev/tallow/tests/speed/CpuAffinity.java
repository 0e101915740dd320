package dev.tallow.tests.speed;

import static org.awaitility.Awaitility.await;

/** Restricts running processes to some CPUs. */
final class CpuAffinity {
  private CpuAffinity() {}

  /** Repeats {@code taskset}, which fails if a thread exits while it runs. */
  static void pinProcess(long pid, String cpus) {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", cpus, "" + pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    await().until(() -> taskset.start().waitFor() == 0);
  }
}
