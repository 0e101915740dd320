package dev.tallow.operations.status;

import dev.tallow.common.model.Event;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one site's half of the status and of the events. A null tenant means all tenants. */
public interface SiteReader<R> {
  R readReport(@Nullable String tenant) throws IOException, InterruptedException;

  List<Event> readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException;
}
