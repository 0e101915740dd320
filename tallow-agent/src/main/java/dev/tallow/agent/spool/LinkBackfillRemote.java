package dev.tallow.agent.spool;

import dev.tallow.common.link.BackfillRemote;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TenantId;
import dev.tallow.rpc.LinkClient;
import dev.tallow.rpc.full.FullMethods;
import dev.tallow.rpc.link.BackfillMethods;
import java.io.IOException;
import java.util.List;

/** Reaches the servers' side of backfill over the link. */
record LinkBackfillRemote(LinkClient link) implements BackfillRemote {
  @Override
  public boolean isUp() {
    return link.isUp();
  }

  @Override
  public void sendPart(Part part, byte[] content) throws IOException, InterruptedException {
    link.call(
        BackfillMethods.SEND_PART, part.tenant().name(), TrafficClass.BACKFILL, part, content);
  }

  @Override
  public void sendWatermark(Watermark watermark) throws IOException, InterruptedException {
    link.call(
        BackfillMethods.SEND_WATERMARK,
        watermark.tenant().name(),
        TrafficClass.CONTROL,
        watermark,
        Cell.EMPTY);
  }

  @Override
  public List<TenantId> listPendingTenants() throws InterruptedException {
    return link.broadcast(BackfillMethods.LIST_PENDING, new FullMethods.Done()).stream()
        .flatMap(pending -> pending.tenants().stream())
        .toList();
  }
}
