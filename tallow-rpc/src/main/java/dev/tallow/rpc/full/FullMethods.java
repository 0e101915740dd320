package dev.tallow.rpc.full;

import dev.tallow.common.full.ChunkReply;
import dev.tallow.common.full.ChunkRequest;
import dev.tallow.common.full.FullRemote.MissingFile;
import dev.tallow.common.full.FullRemote.Poll;
import dev.tallow.common.full.FullRemote.SizeReport;
import dev.tallow.common.full.FullRemote.SnapshotNames;
import dev.tallow.common.full.FullRemote.Snapshots;
import dev.tallow.common.full.FullRemote.Work;
import dev.tallow.rpc.RpcMethod;

/** The link requests of fulls. */
public final class FullMethods {
  public static final RpcMethod<Poll, Work> POLL =
      new RpcMethod<>("full.poll", Poll.class, Work.class);
  public static final RpcMethod<SizeReport, Done> REPORT_SIZE =
      new RpcMethod<>("full.size", SizeReport.class, Done.class);
  public static final RpcMethod<Snapshots, Done> ADD_SNAPSHOTS =
      new RpcMethod<>("full.snapshots", Snapshots.class, Done.class);
  public static final RpcMethod<MissingFile, Done> REPORT_MISSING_FILE =
      new RpcMethod<>("full.missing", MissingFile.class, Done.class);
  public static final RpcMethod<TenantName, SnapshotNames> LIST_NEEDED_SNAPSHOTS =
      new RpcMethod<>("full.needed", TenantName.class, SnapshotNames.class);
  public static final RpcMethod<ChunkRequest, ChunkReply> SEND_CHUNK =
      new RpcMethod<>("full.chunk", ChunkRequest.class, ChunkReply.class);

  /** A response without content. */
  public record Done() {}

  /** A request about one namespace. */
  public record TenantName(String name) {}

  private FullMethods() {}
}
