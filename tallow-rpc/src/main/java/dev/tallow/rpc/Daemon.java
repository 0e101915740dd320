package dev.tallow.rpc;

import com.google.common.io.Closer;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.storage.config.SettingsFile;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** The life cycle of an agent or a server. Resources close in reverse order of registration. */
public final class Daemon implements Closeable {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final Closer resources = Closer.create();

  /** Starts one kind of process's services and registers their resources. */
  @FunctionalInterface
  public interface Services {
    void start(Daemon daemon, SettingsFile file) throws IOException, InterruptedException;
  }

  private Daemon() {}

  /** Starts every service, or stops those that had started and throws. */
  public static Daemon start(SettingsFile file, Services services)
      throws IOException, InterruptedException {
    Daemon daemon = new Daemon();
    try {
      services.start(daemon, file);
    } catch (IOException | InterruptedException | RuntimeException e) {
      daemon.close();
      throw e;
    }
    return daemon;
  }

  public <C extends Closeable> C register(C resource) {
    return resources.register(resource);
  }

  /** Starts the process's threads, the first of which reloads {@code file}. */
  public TaskRunner startTasks(SettingsFile file) {
    TaskRunner tasks = register(new TaskRunner());
    tasks.repeat("configuration", () -> RELOAD_INTERVAL, file::reload);
    return tasks;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
