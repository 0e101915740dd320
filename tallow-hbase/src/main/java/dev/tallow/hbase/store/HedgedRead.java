package dev.tallow.hbase.store;

import dev.tallow.common.store.HedgedCalls;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** One attempt to read a small file whole. Its hedges start at another replica. */
final class HedgedRead implements HedgedCalls.Attempt<byte[]>, HedgedCalls.HedgeFactory<byte[]> {
  private final FileSystem fileSystem;
  private final Path path;
  private final List<DatanodeInfo> slowNodes;

  /** Of the first block, in the order in which the stream tries them. */
  private volatile List<DatanodeInfo> replicas = List.of();

  HedgedRead(FileSystem fileSystem, Path path, List<DatanodeInfo> slowNodes) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.slowNodes = slowNodes;
  }

  @Override
  public byte[] call() throws IOException {
    try (FSDataInputStream input = fileSystem.open(path)) {
      if (input instanceof HdfsDataInputStream hdfsInput && hdfsInput.getVisibleLength() > 0) {
        LocatedBlock block = hdfsInput.getAllBlocks().get(0);
        SuspectAvoidance.sortReplicas(block, Comparator.comparing(slowNodes::contains));
        replicas = block.isStriped() ? List.of() : List.of(block.getLocations());
      }
      return input.readAllBytes();
    }
  }

  @Override
  public Optional<HedgedCalls.Attempt<byte[]>> createEarlyHedge() {
    return replicas.size() > 1 ? createStallHedge(0) : Optional.empty();
  }

  /** The NameNode may have known only one replica of a new file, and knows the others by now. */
  @Override
  public Optional<HedgedCalls.Attempt<byte[]>> createStallHedge(int index) {
    List<DatanodeInfo> known = replicas;
    return index < known.size()
        ? Optional.of(new HedgedRead(fileSystem, path, known.subList(0, index + 1)))
        : Optional.empty();
  }
}
