package dev.tallow.source.spool;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.FactAdvancedLog;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * How far a tenant's log has come. One object holds the watermarks of all tenants, so a segment
 * that is shipped from memory needs no commit to its queue.
 *
 * @param confirmedTo the remote site has confirmed all log up to this time
 * @param sealedTo all log up to this time is confirmed or in the queue
 */
record Watermark(TenantId tenant, long confirmedTo, long sealedTo)
    implements FactAdvancedLog.Fact<SpoolState, SpoolChange> {

  record Document(Map<String, Watermark> watermarks) {}

  /** Keeps one watermark per namespace, that of the id with the latest log. */
  record Schema() implements FactStore.Schema<String, Watermark> {
    @Override
    public Map<String, Watermark> readDocument(Storage storage, String name) throws IOException {
      return storage.readDocument(name, Document.class).watermarks();
    }

    @Override
    public Document buildDocument(Map<String, Watermark> facts) {
      return new Document(facts);
    }

    @Override
    public Watermark mergeFacts(Watermark known, Watermark offered) {
      return known.mergeWith(offered);
    }
  }

  Watermark mergeWith(Watermark other) {
    if (!tenant.equals(other.tenant)) {
      // The ids of a name share one series of commit times, and a rejoin can bring back an old id.
      boolean isLater =
          sealedTo != other.sealedTo
              ? sealedTo > other.sealedTo
              : tenant.incarnation() > other.tenant.incarnation();
      return isLater ? this : other;
    }
    return new Watermark(
        tenant, Math.max(confirmedTo, other.confirmedTo), Math.max(sealedTo, other.sealedTo));
  }

  /** Lists the changes that move a queue that ends before {@link #confirmedTo} up to it. */
  @Override
  public List<SpoolChange> listChanges(SpoolState state) {
    return tenant.equals(state.tenant()) && confirmedTo > state.sealedTo()
        ? List.of(
            new SpoolChange.Append(Segment.ofIdle(state.sealedTo(), confirmedTo)),
            new SpoolChange.Release(confirmedTo))
        : List.of();
  }

  SpoolState advanceState(SpoolState state) {
    SpoolState advanced = state;
    for (SpoolChange change : listChanges(state)) {
      advanced = SpoolMachine.INSTANCE.apply(advanced, change);
    }
    return advanced;
  }
}
