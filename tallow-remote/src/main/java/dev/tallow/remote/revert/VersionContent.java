package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellTtl;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * What a revert restores of a version.
 *
 * @param tags such as an ACL; without TTLs, and without those that HBase adds to a MOB value
 */
record VersionContent(ByteBuffer value, long expiryTime, Set<ByteBuffer> tags) {
  private static final Set<Byte> MOB_TAG_TYPES = Set.of((byte) 5, (byte) 6);

  static VersionContent of(Cell put, TableSchema.Family family) {
    Set<ByteBuffer> tags = new HashSet<>();
    ByteBuffer input = ByteBuffer.wrap(CellTtl.removeTtl(put).tags());
    while (input.remaining() > Short.BYTES) {
      byte[] tag = new byte[Math.min(Short.toUnsignedInt(input.getShort()), input.remaining())];
      input.get(tag);
      if (tag.length > 0 && !MOB_TAG_TYPES.contains(tag[0])) {
        tags.add(ByteBuffer.wrap(tag));
      }
    }
    return new VersionContent(
        ByteBuffer.wrap(put.value()), CellTtl.computeExpiryTime(put, family), tags);
  }
}
