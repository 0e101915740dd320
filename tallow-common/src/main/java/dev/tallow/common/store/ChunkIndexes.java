package dev.tallow.common.store;

import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.FullManifest.ChunkIndex;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** Reads and writes the {@link ChunkIndex} documents in a full's {@code directory}. */
public record ChunkIndexes(Storage storage, String directory) {

  /** This many consecutive chunks get an index. */
  public static final int CHUNK_COUNT = 256;

  /**
   * Stores an index of consecutive chunks that have none, and returns the chunk that stands for
   * them.
   */
  public Chunk writeIndex(List<Chunk> chunks) throws IOException {
    byte[] content =
        storage
            .documents()
            .encode(new ChunkIndex(chunks.stream().filter(chunk -> !chunk.isEmpty()).toList()));
    String name = "indexes/" + UUID.randomUUID();
    storage.objects().create(directory + "/" + name, content);
    return new Chunk(
        new KeyRange(chunks.get(0).range().start(), chunks.get(chunks.size() - 1).range().end()),
        List.of(),
        new ChunkIndex.Reference(
            name,
            Checksums.compute(content),
            content.length + chunks.stream().mapToLong(Chunk::getStoredBytes).sum(),
            chunks.stream().mapToLong(Chunk::getRawBytes).sum()),
        null);
  }

  public String getPath(ChunkIndex.Reference index) {
    return directory + "/" + index.name();
  }

  public List<Chunk> readChunks(ChunkIndex.Reference index) throws IOException {
    String path = getPath(index);
    byte[] content = storage.objects().read(path);
    if (Checksums.compute(content) != index.checksum()) {
      throw new CorruptObjectException(path, "its checksum differs from the manifest's");
    }
    return storage.documents().decode(path, content, ChunkIndex.class).chunks();
  }
}
