package dev.tallow.tests.harness;

import com.google.common.base.Ascii;
import dev.tallow.devcluster.ClusterStatus;
import dev.tallow.devcluster.DevCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.opentest4j.TestAbortedException;

/** Puts the nodes' failures into a test's message, because a CI summary shows nothing else. */
final class NodeFailures {
  private static final Pattern FATAL_LINE =
      Pattern.compile("ABORTING|FATAL|lang\\.OutOfMemoryError|A fatal error has been detected");
  private static final int MAX_LINE_LENGTH = 400;

  private NodeFailures() {}

  /** Wraps {@code failure} if a node is not running or has logged a fatal error. */
  static Throwable annotateFailure(DevCluster cluster, Throwable failure) {
    if (cluster == null || failure instanceof TestAbortedException) {
      return failure;
    }
    try {
      List<String> descriptions = describeNodes(cluster);
      if (!descriptions.isEmpty()) {
        AssertionError annotated = new AssertionError(descriptions + " " + failure, failure);
        annotated.setStackTrace(failure.getStackTrace());
        return annotated;
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }

  private static List<String> describeNodes(DevCluster cluster) throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (ClusterStatus.NodeStatus node : cluster.listNodes()) {
      if (!node.running()) {
        descriptions.add(node.name() + " is not running");
      }
      try (Stream<String> lines =
          Files.lines(cluster.getLogFile(node.name()), StandardCharsets.ISO_8859_1)) {
        lines
            .filter(FATAL_LINE.asPredicate())
            .findFirst()
            .map(line -> node.name() + " logged: " + Ascii.truncate(line, MAX_LINE_LENGTH, "..."))
            .ifPresent(descriptions::add);
      }
    }
    return descriptions;
  }
}
