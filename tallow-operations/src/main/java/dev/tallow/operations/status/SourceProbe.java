package dev.tallow.operations.status;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the source site knows beyond the tenants' queues. */
public interface SourceProbe {

  /**
   * The state of the plugin, of capture and of the link.
   *
   * @param retainedBytes of capture batches and of the files that the plugin holds
   * @param snapshotBytes of the archived files that running fulls keep; null outside an agent
   * @param events the losses that the plugin recorded
   */
  record Health(
      long retainedBytes,
      @Nullable Long snapshotBytes,
      LinkStatus link,
      Coverage coverage,
      List<Event> events) {}

  /** How far a tenant is captured, and the RegionServer whose WAL holds it back. */
  record CaptureProgress(long time, @Nullable String blockingServer) {}

  Health readHealth() throws IOException;

  /** Returns the events of {@link #readHealth}, which every report on a tenant needs. */
  List<Event> listLossEvents() throws IOException;

  Optional<CaptureProgress> findCaptureProgress(String tenant) throws IOException;
}
