package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * What to read for a tenant's content at {@code cut}.
 *
 * @param log contiguous segments that cover the anchor's {@code logFrom} to {@code cut}
 * @param tableFulls the table fulls that replace tables of the anchor, ordered by cut
 */
public record RestorePlan(
    TenantId tenant,
    Backup anchor,
    List<Segment> log,
    long cut,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Backup> tableFulls) {
  /** A stored plan may lack {@code tableFulls}. */
  public RestorePlan {
    tableFulls = Objects.requireNonNullElse(tableFulls, List.of());
  }

  public RestorePlan(TenantId tenant, Backup anchor, List<Segment> log, long cut) {
    this(tenant, anchor, log, cut, List.of());
  }

  /** Plans {@code cut} from a stored full, whether or not the log after it is intact. */
  public static RestorePlan of(TenantId tenant, CatalogState state, Backup anchor, long cut) {
    List<Backup> tableFulls = new ArrayList<>();
    Set<String> replacedTables = new HashSet<>();
    for (Backup full : Lists.reverse(state.listTableFulls(anchor.id()))) {
      Backup.Stored stored = full.findStored().orElseThrow();
      if (stored.cut() <= cut && replacedTables.addAll(Objects.requireNonNull(stored.tables()))) {
        tableFulls.add(0, full);
      }
    }
    long logFrom = anchor.findStored().orElseThrow().logFrom();
    return new RestorePlan(tenant, anchor, state.listSegments(logFrom, cut), cut, tableFulls);
  }
}
