package dev.tallow.common.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.NewerFormatException;
import java.io.IOException;
import java.util.Arrays;

/** Documents as CBOR; docs/internals/formats.md has the layout. */
public final class CborDocumentFormat implements DocumentFormat {
  static final int MAX_BYTES = 256 << 20;
  private static final int MAX_NESTING_DEPTH = 64;
  private static final int ZSTD_LEVEL = 3;

  private static final ObjectMapper MAPPER =
      CBORMapper.builder(
              CBORFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_NESTING_DEPTH)
                          // Map keys and strings hold tenants' names and values, of any length.
                          .maxNameLength(MAX_BYTES)
                          .maxStringLength(MAX_BYTES)
                          .build())
                  // A truncated message can end inside a surrogate pair.
                  .enable(CBORGenerator.Feature.LENIENT_UTF_ENCODING)
                  .build())
          .addModule(new RecordModule())
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  static byte[] buildHeader() {
    return buildHeader(VERSION);
  }

  private static byte[] buildHeader(int version) {
    return new byte[] {'T', 'D', (byte) version};
  }

  public static boolean hasCurrentVersion(byte[] content) {
    byte[] header = buildHeader();
    return Arrays.equals(header, Arrays.copyOf(content, header.length));
  }

  /** Returns the type {@code container<parameter>}, for documents that are generic records. */
  public JavaType getGenericType(Class<?> container, Class<?> parameter) {
    return MAPPER.getTypeFactory().constructParametricType(container, parameter);
  }

  @Override
  public byte[] encode(Object document) {
    return encodeAsVersion(document, VERSION);
  }

  @Override
  public byte[] encodeAsVersion(Object document, int version) {
    return serializeDocument(document, MAPPER.writer(), version);
  }

  public byte[] encode(Object document, JavaType type) {
    return serializeDocument(document, MAPPER.writerFor(type), VERSION);
  }

  private static byte[] serializeDocument(Object document, ObjectWriter writer, int version) {
    byte[] body;
    try {
      body = writer.writeValueAsBytes(document);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot serialize " + document.getClass(), e);
    }
    if (body.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "%s serializes to %d bytes, over the limit %d"
              .formatted(document.getClass(), body.length, MAX_BYTES));
    }
    ByteOutput output = new ByteOutput();
    output.writeBytes(buildHeader(version));
    ByteOutput stream = new ByteOutput(body.length);
    stream.writeBytes(body);
    StreamCodec.write(output, stream, ZSTD_LEVEL);
    return Crc.seal(output);
  }

  @Override
  public <T> T decode(String name, byte[] content, Class<T> type)
      throws CorruptObjectException, NewerFormatException {
    return decode(name, content, MAPPER.constructType(type));
  }

  public <T> T decode(String name, byte[] content, JavaType type)
      throws CorruptObjectException, NewerFormatException {
    ByteInput input = Crc.verify(name, "the document", content);
    input.expectHeader(buildHeader(), "document");
    ByteInput body = StreamCodec.read(input, MAX_BYTES);
    T document;
    try {
      document = MAPPER.readValue(body.getBuffer(), body.getPosition(), body.getRemaining(), type);
    } catch (IOException e) {
      throw input.newError("it is not a valid " + type.toCanonical() + ": " + e.getMessage());
    }
    if (document == null) {
      throw input.newError("it holds null instead of a " + type.toCanonical());
    }
    return document;
  }
}
