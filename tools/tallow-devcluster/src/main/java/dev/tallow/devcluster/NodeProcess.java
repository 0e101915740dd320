package dev.tallow.devcluster;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Starts, finds and signals the operating-system process of one node. */
record NodeProcess(ClusterFiles files, Node node) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** A condition that is polled. */
  @FunctionalInterface
  interface Condition {
    boolean isMet() throws IOException;
  }

  /** Starts the process in a session of its own, so that it outlives this one. */
  void start(List<String> command) throws IOException, InterruptedException {
    List<String> detached = new ArrayList<>(command);
    detached.add(0, Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    Files.createDirectories(files.getLogFile(node).getParent());
    Process process =
        new ProcessBuilder(detached)
            .directory(files.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(files.getLogFile(node).toFile()))
            .start();
    JsonFiles.replaceFile(files.getPidFile(node), Long.toString(process.pid()));
    // A process has no command line during exec, and the launcher executes itself again.
    waitUntil("start " + node.getName(), () -> !process.isAlive() || isJava(process.toHandle()));
  }

  /** Returns the process, unless it has exited. */
  Optional<ProcessHandle> findProcess() throws IOException {
    String marker = NodeCommands.getMarker(files, node);
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(files.getPidFile(node))))
          .filter(process -> process.info().commandLine().orElse("").contains(marker));
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    }
  }

  ProcessHandle getProcess() throws IOException {
    return findProcess()
        .orElseThrow(
            () ->
                new IOException(node.getName() + " is not running; see " + files.getLogFile(node)));
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + getProcess().pid();
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("'" + command + "' failed for " + node.getName());
    }
  }

  void waitUntilStopped() throws IOException, InterruptedException {
    waitUntil("stop " + node.getName(), () -> findProcess().isEmpty());
    // The kernel closes sockets after it discards the command line.
    for (int attempt = 0; attempt < 40 && isListening(node); attempt++) {
      Thread.sleep(50);
    }
  }

  void waitUntilListening() throws IOException, InterruptedException {
    waitUntil(
        "start " + node.getName() + "; see " + files.getLogFile(node),
        () -> getProcess().isAlive() && isListening(node));
  }

  static void waitUntil(String action, Condition condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    for (long delayMillis = 5; !condition.isMet(); delayMillis = Math.min(100, delayMillis * 2)) {
      if (System.nanoTime() > deadline) {
        throw new IOException("timed out after " + TIMEOUT.toSeconds() + " s trying to " + action);
      }
      Thread.sleep(delayMillis);
    }
  }

  private static boolean isJava(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    return info.command().orElse("").endsWith("java")
        && info.commandLine().orElse("").contains("-Dtallow.node=");
  }

  static boolean isListening(Node node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), 1000);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
