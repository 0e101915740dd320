package dev.tallow.common.link;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * The remote site's side of backfill, as an agent sees it. Every request is idempotent, and an
 * {@link IOException} means that its outcome is unknown.
 */
public interface BackfillRemote {
  /** A run of superseded puts, as a net segment of {@code tenant} lists it. */
  record Part(TenantId tenant, ObjectRef object) {}

  /**
   * The source has no backfill for the log up to {@code time}; what is missing is lost to {@code
   * loss}.
   *
   * @param sentChecksums of the parts that were confirmed last; only an older repository awaits one
   */
  record Watermark(TenantId tenant, long time, Gap loss, List<Long> sentChecksums) {
    /** An agent before format version 4 omits {@code sentChecksums}. */
    public Watermark {
      sentChecksums = Objects.requireNonNullElse(sentChecksums, List.of());
    }

    public Watermark(TenantId tenant, long time, Gap loss) {
      this(tenant, time, loss, List.of());
    }
  }

  boolean isUp();

  /** Returns once no net segment awaits the part. */
  void sendPart(Part part, byte[] content) throws IOException, InterruptedException;

  void sendWatermark(Watermark watermark) throws IOException, InterruptedException;

  /** Lists the tenants that await backfill at the servers that answer. */
  List<TenantId> listPendingTenants() throws IOException, InterruptedException;
}
