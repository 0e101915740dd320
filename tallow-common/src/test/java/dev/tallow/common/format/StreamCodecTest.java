package dev.tallow.common.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.store.CorruptObjectException;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class StreamCodecTest {
  private static byte[] generateSymbols(
      Random random, int firstSymbol, int symbolCount, int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (firstSymbol + random.nextInt(symbolCount));
    }
    return bytes;
  }

  /** Returns the encoded size of {@code bytes}, after checking that they decode. */
  private static int assertRoundTrip(byte[] bytes) throws CorruptObjectException {
    ByteOutput stream = new ByteOutput();
    stream.writeBytes(bytes);
    ByteOutput frame = new ByteOutput();
    if (!StreamCodec.tryWritePacked(frame, stream)) {
      StreamCodec.write(frame, stream, 6);
    }
    ByteInput input = new ByteInput("frame", frame.toArray(), 0, frame.getSize());
    ByteInput decoded = StreamCodec.read(input, bytes.length);
    assertThat(decoded.readBytes(decoded.getRemaining())).isEqualTo(bytes);
    assertThat(input.getRemaining()).isZero();
    return frame.getSize();
  }

  @Property(tries = 500)
  void randomSymbolsDecodeToTheSameBytes(@ForAll long seed) throws CorruptObjectException {
    Random random = new Random(seed);
    byte[] bytes =
        generateSymbols(
            random,
            random.nextInt(256),
            random.nextInt(1, 140),
            1 + random.nextInt(1 << random.nextInt(17)));
    if (random.nextBoolean()) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    assertRoundTrip(bytes);
  }

  /** The groups next to a power of the base are those that a rounding error would change. */
  @Property
  void extremeGroupsOfEveryBaseUnpackExactly(
      @ForAll @IntRange(min = 2, max = AlphabetPacker.MAX_SYMBOL_COUNT) int base)
      throws CorruptObjectException {
    byte[] symbols = new byte[base];
    IntStream.range(0, base).forEach(index -> symbols[index] = (byte) (2 * index));
    Random random = new Random(base);
    byte[] stream = new byte[50_000];
    for (int index = 1; index < stream.length; index++) {
      stream[index] =
          symbols[(random.nextInt(10) > 0) == (index < stream.length / 2) ? 0 : base - 1];
    }
    ByteOutput packed = new ByteOutput();
    assertThat(new AlphabetPacker(symbols).pack(stream, stream.length, packed)).isTrue();
    assertThat(
            AlphabetPacker.unpack(
                new ByteInput("frame", packed.toArray(), 0, packed.getSize()), stream.length))
        .isEqualTo(stream);
  }

  @Test
  void randomPrintableTextTakesItsEntropy() throws CorruptObjectException {
    assertThat((double) assertRoundTrip(generateSymbols(new Random(1), ' ', 95, 100_000)))
        .isLessThan(100_000 * Math.log(95) / Math.log(256) + 50);
  }

  @Test
  void repeatedRandomTextIsStoredOnce() throws CorruptObjectException {
    byte[] bytes = generateSymbols(new Random(1), ' ', 95, 1_000_000);
    System.arraycopy(bytes, 0, bytes, 800_001, 100_000);
    assertThat(assertRoundTrip(bytes)).isLessThan(770_000);
  }
}
