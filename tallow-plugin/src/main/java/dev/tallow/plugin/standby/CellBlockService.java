package dev.tallow.plugin.standby;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MemStoreFlusher;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.wal.WAL;
import org.jspecify.annotations.Nullable;

/**
 * The RegionServer RPC with which an applier writes blocks of cells to many regions, with one disk
 * sync. Each block is one mutation, so it passes its region's fence and access checks, and fails
 * alone.
 *
 * <p>A block is an encoded region name and its cells, both after their length as an int. Each cell
 * is a KeyValue after its length, and their rows ascend.
 */
public final class CellBlockService {
  private static final BinaryRpc RPC = new BinaryRpc("TallowCellBlocks", "Write");

  private final Function<String, @Nullable HRegion> regionFinder;
  private final Runnable memoryReclaimer;
  private final WalSync.Registry walSyncs = new WalSync.Registry();

  /** What happened to a block. */
  public enum Status {
    /** Its cells are in the region, and on the disks of the WAL. */
    WRITTEN,
    /** Nothing was written. Ordinary puts find the region, wait for it, or report the cause. */
    DECLINED,
    /** The outcome is unknown, or the fence refused it. */
    FAILED
  }

  /** The reply for one block. */
  public record Outcome(Status status, String message) {
    public static final Outcome WRITTEN = new Outcome(Status.WRITTEN, "");
    public static final Outcome DECLINED = new Outcome(Status.DECLINED, "");

    static Outcome ofFailure(Exception cause) {
      return new Outcome(Status.FAILED, "%.2000s".formatted(cause));
    }
  }

  /**
   * The cells of many rows. HBase locks only the first row, which suffices for a region's only
   * writer. It appends one WAL entry and commits one sequence id, as for a batch of puts.
   */
  static final class BlockPut extends Put {
    private BlockPut(byte[] firstRow) {
      super(firstRow, /* rowIsImmutable= */ true);
      setDurability(Durability.ASYNC_WAL);
    }
  }

  /**
   * @param regionFinder returns null for the encoded name of a region that is not open here
   * @param memoryReclaimer runs before each request
   */
  CellBlockService(Function<String, @Nullable HRegion> regionFinder, Runnable memoryReclaimer) {
    this.regionFinder = regionFinder;
    this.memoryReclaimer = memoryReclaimer;
  }

  /**
   * HBase registers a coprocessor's services before it supplies {@code server}. Like its own RPC
   * for puts, a request starts flushes when the MemStores are nearly full, and waits when they are.
   */
  static Service createService(Supplier<RegionServerServices> server) {
    EarlyFlusher flusher = new EarlyFlusher();
    CellBlockService service =
        new CellBlockService(
            name -> {
              HRegion region = (HRegion) server.get().getRegion(name);
              if (region != null) {
                flusher.addRegion(region);
              }
              return region;
            },
            () -> {
              RegionServerServices services = server.get();
              flusher.requestFlushes(
                  services.getRegionServerAccounting().getFlushPressure(), services.getRegions());
              ((MemStoreFlusher) services.getFlushRequester()).reclaimMemStoreMemory();
            });
    return RPC.createService(service::handleRequest);
  }

  /** Sends {@code blocks} once, and returns their outcomes in order. */
  public static List<Outcome> sendRequest(CoprocessorRpcChannel channel, byte[] blocks)
      throws IOException {
    DataInputStream reply =
        new DataInputStream(new ByteArrayInputStream(RPC.sendRequest(channel, blocks)));
    List<Outcome> outcomes = new ArrayList<>();
    while (reply.available() > 0) {
      outcomes.add(new Outcome(Status.values()[reply.readByte()], reply.readUTF()));
    }
    return outcomes;
  }

  private byte[] handleRequest(byte[] request) throws IOException {
    if (Fence.findCallerSession() == null) {
      throw new DoNotRetryIOException("only a Tallow applier can write cell blocks");
    }
    ByteArrayOutputStream reply = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(reply);
    for (Outcome outcome : writeBlocks(request)) {
      output.writeByte(outcome.status().ordinal());
      output.writeUTF(outcome.message());
    }
    return reply.toByteArray();
  }

  List<Outcome> writeBlocks(byte[] request) {
    memoryReclaimer.run();
    List<Outcome> outcomes = new ArrayList<>();
    Map<WAL, WalSync.Section> sections = new HashMap<>();
    Map<Integer, WalSync.Section> sectionsByIndex = new HashMap<>();
    Map<Integer, WalLossDetector.Append> appendsByIndex = new HashMap<>();
    try {
      for (ByteBuffer input = ByteBuffer.wrap(request); input.hasRemaining(); ) {
        HRegion region = regionFinder.apply(BlockFields.readRegionName(input));
        ByteBuffer cells = BlockFields.readField(input);
        if (region == null) {
          outcomes.add(Outcome.DECLINED);
          continue;
        }
        WalSync.Section section = sections.computeIfAbsent(region.getWAL(), walSyncs::beginSection);
        Outcome outcome = section.isOpen() ? writeBlock(region, cells) : Outcome.DECLINED;
        WalLossDetector.takeAppend()
            .ifPresent(append -> appendsByIndex.put(outcomes.size(), append));
        if (outcome.status() == Status.WRITTEN) {
          section.addRegion(region);
          sectionsByIndex.put(outcomes.size(), section);
        }
        outcomes.add(outcome);
      }
      sectionsByIndex.forEach(
          (index, section) ->
              section.trySync().map(Outcome::ofFailure).ifPresent(e -> outcomes.set(index, e)));
    } finally {
      sections.values().forEach(WalSync.Section::close);
    }
    appendsByIndex.keySet().removeIf(index -> outcomes.get(index).status() != Status.WRITTEN);
    try {
      WalLossDetector.recordAppends(appendsByIndex.values());
    } catch (IOException e) {
      appendsByIndex.keySet().forEach(index -> outcomes.set(index, Outcome.ofFailure(e)));
    }
    return outcomes;
  }

  private static Outcome writeBlock(HRegion region, ByteBuffer cells) {
    try {
      var status = region.batchMutate(new Mutation[] {parsePut(region, cells)})[0];
      return switch (status.getOperationStatusCode()) {
        case SUCCESS -> Outcome.WRITTEN;
        case BAD_FAMILY, SANITY_CHECK_FAILURE, STORE_TOO_BUSY -> Outcome.DECLINED;
        default -> new Outcome(Status.FAILED, "%.2000s".formatted(status.getExceptionMsg()));
      };
    } catch (NotServingRegionException | RegionTooBusyException e) {
      return Outcome.DECLINED;
    } catch (IOException | RuntimeException e) {
      return Outcome.ofFailure(e);
    }
  }

  private static Put parsePut(HRegion region, ByteBuffer block) throws IOException {
    KeyValue cell = BlockFields.readCell(block);
    Put put = new BlockPut(CellUtil.cloneRow(cell));
    byte[] family = CellUtil.cloneFamily(cell);
    List<Cell> familyCells = new ArrayList<>(List.of(cell));
    put.getFamilyCellMap().put(family, familyCells);
    while (block.hasRemaining()) {
      cell = BlockFields.readCell(block);
      if (!CellUtil.matchingFamily(cell, family)) {
        family = CellUtil.cloneFamily(cell);
        familyCells = put.getFamilyCellMap().computeIfAbsent(family, key -> new ArrayList<>());
      }
      familyCells.add(cell);
    }
    if (!region.getRegionInfo().containsRow(put.getRow())
        || !region.getRegionInfo().containsRow(CellUtil.cloneRow(cell))) {
      throw new NotServingRegionException("a block has rows outside of region " + region);
    }
    return put;
  }
}
