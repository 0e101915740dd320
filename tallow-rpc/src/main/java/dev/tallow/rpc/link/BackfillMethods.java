package dev.tallow.rpc.link;

import dev.tallow.common.link.BackfillRemote;
import dev.tallow.common.model.TenantId;
import dev.tallow.rpc.RpcMethod;
import dev.tallow.rpc.full.FullMethods.Done;
import java.util.List;

/** The link requests of backfill. */
public final class BackfillMethods {
  public static final RpcMethod<BackfillRemote.Part, Done> SEND_PART =
      new RpcMethod<>("backfill.part", BackfillRemote.Part.class, Done.class);
  public static final RpcMethod<BackfillRemote.Watermark, Done> SEND_WATERMARK =
      new RpcMethod<>("backfill.watermark", BackfillRemote.Watermark.class, Done.class);
  public static final RpcMethod<Done, PendingTenants> LIST_PENDING =
      new RpcMethod<>("backfill.pending", Done.class, PendingTenants.class);

  /** The tenants of one server that await backfill. */
  public record PendingTenants(List<TenantId> tenants) {}

  private BackfillMethods() {}
}
