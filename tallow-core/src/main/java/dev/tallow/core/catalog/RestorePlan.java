package dev.tallow.core.catalog;

import dev.tallow.core.model.Segment;
import dev.tallow.core.model.TenantId;
import java.util.List;

/**
 * What to read for a tenant's content at {@code cut}.
 *
 * @param log contiguous segments that cover the anchor's {@code logFrom} to {@code cut}
 */
public record RestorePlan(TenantId tenant, Backup anchor, List<Segment> log, long cut) {}
