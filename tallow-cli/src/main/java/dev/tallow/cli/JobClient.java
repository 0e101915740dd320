package dev.tallow.cli;

import dev.tallow.rpc.api.ApiClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Follows and changes the remote site's jobs of one kind, and prints them.
 *
 * @param <V> a job as the API shows it
 */
abstract class JobClient<V> {
  private final Subcommand command;
  private final String kind;
  private final Class<V> viewType;

  /**
   * What all kinds of job have.
   *
   * @param failure why the job has ended without completing, and the next step
   */
  record Summary(String id, boolean running, List<String> warnings, Optional<String> failure) {}

  /** The routes of the jobs are under {@code /v1/<kind>s}. */
  JobClient(Subcommand command, String kind, Class<V> viewType) {
    this.command = command;
    this.kind = kind;
    this.viewType = viewType;
  }

  abstract Summary summarizeJob(V job);

  abstract String formatJob(V job);

  abstract void showProgress(V job, ProgressLine progress);

  /** Prints the job as it is now, and returns the exit code. */
  final int showJob(String id) throws IOException, InterruptedException {
    return reportJob(readJob(command.getRemoteApi(), id));
  }

  /** Prints the job once it has ended, and returns the exit code. */
  final int followJob(String id) throws IOException, InterruptedException {
    return reportJob(waitForJob(id));
  }

  final void cancelJob(String id) throws IOException, InterruptedException {
    V job = changeJob(id, "/cancel");
    command.print(job, () -> formatJob(job));
  }

  final int resumeJob(String id) throws IOException, InterruptedException {
    return followJob(summarizeJob(changeJob(id, "/resume")).id());
  }

  /** Prints {@code job} and returns the exit code. */
  final int reportJob(V job) throws IOException {
    Summary summary = summarizeJob(job);
    command.print(job, () -> formatJob(job));
    summary.warnings().forEach(warning -> System.err.println("tallow: warning: " + warning));
    if (summary.failure().isEmpty()) {
      return 0;
    }
    System.err.printf(
        "tallow: %s %s did not complete: %s%n", kind, summary.id(), summary.failure().get());
    return TallowCommand.FAILURE;
  }

  private V waitForJob(String id) throws IOException, InterruptedException {
    ApiClient api = command.getRemoteApi();
    try (ProgressLine progress = new ProgressLine()) {
      return new Poller(null)
          .poll(
              () -> {
                V job = readJob(api, id);
                showProgress(job, progress);
                return Optional.of(job).filter(candidate -> !summarizeJob(candidate).running());
              },
              () -> kind + " " + id + " is still running");
    }
  }

  private V readJob(ApiClient api, String id) throws IOException, InterruptedException {
    return api.get(formatPath(id), viewType);
  }

  private V changeJob(String id, String action) throws IOException, InterruptedException {
    return command
        .getRemoteApi()
        .post(formatPath(id) + action, Map.of(), RestoreCommand.SUBMIT_TIMEOUT, viewType);
  }

  private String formatPath(String id) {
    return ApiClient.formatPath("/v1/%ss/%s", kind, id);
  }
}
