package dev.tallow.plugin;

import com.google.protobuf.Service;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The region RPC that runs a probe outside the tenant's throttles. A probe is a {@link Get} with
 * one attribute, which a hook answers with a cell whose family and qualifier are that attribute.
 */
public final class RegionProbeService {
  private static final BinaryRpc RPC = new BinaryRpc("TallowRegion", "Probe");
  private static final String ATTRIBUTE_PREFIX = "tallow.";

  private RegionProbeService() {}

  /** HBase registers a coprocessor's services before it supplies {@code region}. */
  public static Service createService(Supplier<Region> region) {
    return RPC.createService(request -> handleRequest(region.get(), request));
  }

  /** Returns the hook's cell, or an empty result if no hook answered. */
  public static Result sendRequest(Table table, Get probe) throws IOException {
    Map.Entry<String, byte[]> attribute = probe.getAttributesMap().entrySet().iterator().next();
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(request);
    output.writeUTF(attribute.getKey());
    output.writeUTF(Bytes.toStringBinary(attribute.getValue()));
    output.write(probe.getRow());
    byte[] reply = RPC.sendRequest(table.coprocessorService(probe.getRow()), request.toByteArray());
    if (reply.length == 0) {
      return Result.EMPTY_RESULT;
    }
    byte[] name = Bytes.toBytes(attribute.getKey());
    byte[] value = Arrays.copyOfRange(reply, 1, reply.length);
    return Result.create(List.of(new KeyValue(probe.getRow(), name, name, value)));
  }

  static boolean isProbeAttribute(String name) {
    return name.startsWith(ATTRIBUTE_PREFIX);
  }

  /** The region runs every observer, so the caller needs the permissions of a read. */
  private static byte[] handleRequest(Region region, byte[] request) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(request));
    String attribute = input.readUTF();
    if (!isProbeAttribute(attribute)) {
      throw new DoNotRetryIOException(
          "probe attribute %s lacks the prefix %s".formatted(attribute, ATTRIBUTE_PREFIX));
    }
    byte[] argument = Bytes.toBytesBinary(input.readUTF());
    Get probe = new Get(input.readAllBytes()).setAttribute(attribute, argument);
    byte[] name = Bytes.toBytes(attribute);
    byte[] value = region.get(probe).getValue(name, name);
    // The first byte tells an empty value from no answer.
    return value == null ? new byte[0] : Bytes.add(new byte[1], value);
  }
}
