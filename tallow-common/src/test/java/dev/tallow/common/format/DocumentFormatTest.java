package dev.tallow.common.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.NewerFormatException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DocumentFormatTest {
  private final CborDocumentFormat format = new CborDocumentFormat();

  record Sample(Map<TenantId, Segment> segments, List<Gap> gaps, Map<Long, TenantId> ids) {}

  record Derived(int value) {
    public boolean isPositive() {
      return value > 0;
    }

    public int getDouble() {
      return 2 * value;
    }
  }

  private static Sample createSample() {
    List<TimedOperation> operations =
        List.of(
            new TimedOperation(2, new Operation.DropNamespace()),
            new TimedOperation(3, new Operation.DefineNamespace(NamespaceSettings.DEFAULT)),
            new TimedOperation(
                4, new Operation.PurgeTombstones("t", KeyRange.ALL, new byte[2], 9)));
    Segment segment = new Segment(1, 5, List.of(new ObjectRef("a", 1, -2, 3)), operations, null);

    TenantId tenant = new TenantId("münchen", 17);
    return new Sample(
        Map.of(tenant, segment), List.of(new Gap(Gap.Cause.OPERATOR, "b")), Map.of(7L, tenant));
  }

  @Test
  void roundTripsRecordsSealedTypesAndTenantKeys() throws IOException {
    Sample decoded = format.decode("sample", format.encode(createSample()), Sample.class);
    assertThat(decoded).usingRecursiveComparison().isEqualTo(createSample());
  }

  @Test
  void roundTripsSealedTypeAtTheRoot() throws IOException {
    Operation operation = new Operation.DropTable("t");
    assertThat(format.decode("op", format.encode(operation), Operation.class)).isEqualTo(operation);
  }

  @Test
  void roundTripsLongKeysAndStrings() throws IOException {
    Map<String, String> properties = Map.of("k".repeat(1 << 20), "v".repeat(21_000_000));
    byte[] content = format.encode(new NamespaceSettings(properties, new byte[0], new byte[0]));

    NamespaceSettings decoded = format.decode("settings", content, NamespaceSettings.class);
    assertThat(decoded.properties().equals(properties)).isTrue();
  }

  @Test
  void encodesAMessageThatWasTruncatedInsideASurrogatePair() throws IOException {
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "%.2s".formatted("a" + Character.toString(0x1F600)));

    assertThat(format.decode("gap", format.encode(gap), Gap.class).message()).startsWith("a");
  }

  @Test
  void serializesOnlyRecordComponents() throws IOException {
    Object properties = format.decode("derived", format.encode(new Derived(3)), Object.class);
    assertThat(properties).isEqualTo(Map.of("value", 3));
  }

  @Test
  void rejectsEveryBitFlipAndTruncation() {
    byte[] content = format.encode(createSample());
    for (int bit = 0; bit < content.length * 8; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertCorrupt(damaged, "checksum");
      assertCorrupt(Arrays.copyOf(content, bit / 8), "");
    }
  }

  @Test
  void rejectsNewerVersionOversizedStreamAndDeepNesting() {
    ByteOutput newer = new ByteOutput();
    newer.writeBytes(new byte[] {'T', 'D', 99});
    assertThatThrownBy(() -> format.decode("sample", Crc.seal(newer), Object.class))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContainingAll("sample", "version 99");

    ByteOutput oversized = new ByteOutput();
    oversized.writeBytes(CborDocumentFormat.buildHeader());
    oversized.writeUnsigned((CborDocumentFormat.MAX_BYTES + 1L) << 3 | 1);
    assertCorrupt(Crc.seal(oversized), "over the limit");

    Object nested = List.of();
    for (int depth = 0; depth < 100; depth++) {
      nested = List.of(nested);
    }
    assertCorrupt(format.encode(nested), "nesting depth");
  }

  private void assertCorrupt(byte[] content, String expectedMessage) {
    assertThatThrownBy(() -> format.decode("sample", content, Object.class))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining("sample")
        .hasMessageContaining(expectedMessage);
  }
}
