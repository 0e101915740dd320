package dev.tallow.hbase.wal;

import static dev.tallow.hbase.wal.CellLengthChecks.readLength;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.io.crypto.Decryptor;

/**
 * Decodes the tagged cells of an encrypted WAL. HBase's decoder fails on them, because it expects a
 * length before the tags, which its encoder does not write.
 */
final class EncryptedCells {
  private EncryptedCells() {}

  /** The cell must have passed {@link CellLengthChecks#checkEncryptedCell}. */
  static KeyValue readTaggedCell(WalInputStream input, Decryptor decryptor) throws IOException {
    decryptor.setIv(readField(input));
    decryptor.reset();
    InputStream plaintext =
        decryptor.createDecryptionStream(new ByteArrayInputStream(readField(input)));
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    DataOutputStream cell = new DataOutputStream(buffer);
    cell.writeInt((int) readLength(plaintext));
    int valueLength = (int) readLength(plaintext);
    cell.writeInt(valueLength);
    int tagsLength = (int) readLength(plaintext);
    byte[] row = readField(plaintext);
    cell.writeShort(row.length);
    cell.write(row);
    byte[] family = readField(plaintext);
    cell.writeByte(family.length);
    cell.write(family);
    cell.write(readField(plaintext));
    cell.write(plaintext.readNBytes(KeyValue.TIMESTAMP_TYPE_SIZE + valueLength));
    cell.writeShort(tagsLength);
    plaintext.transferTo(cell);
    // This constructor checks the lengths against each other.
    return new KeyValue(buffer.toByteArray(), 0, buffer.size());
  }

  private static byte[] readField(InputStream input) throws IOException {
    return input.readNBytes(Math.toIntExact(readLength(input)));
  }
}
