package dev.tallow.cli;

import dev.tallow.common.config.SettingsFile;
import java.io.Closeable;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a daemon in the foreground until the process is signalled. */
abstract class DaemonCommand extends Subcommand {
  abstract Closeable startDaemon(SettingsFile file) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Closeable daemon = startDaemon(getRoot().loadSettingsFile());
    Logger log = LoggerFactory.getLogger(DaemonCommand.class);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    daemon.close();
                  } catch (IOException e) {
                    log.warn("stopping the {} failed", spec.name(), e);
                  }
                }));
    log.info("the {} has started", spec.name());
    Thread.currentThread().join();
    return 0;
  }
}
