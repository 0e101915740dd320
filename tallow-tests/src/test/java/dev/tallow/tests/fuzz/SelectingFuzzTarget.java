package dev.tallow.tests.fuzz;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Several parsers with one contract. The first byte of an input selects the parser. */
public abstract class SelectingFuzzTarget implements FuzzTarget {
  private final List<Parser> parsers = new ArrayList<>();
  private final List<SeedFactory> seedFactories = new ArrayList<>();

  /** Parses an input without its first byte. */
  public interface Parser {
    void parse(byte[] input) throws IOException;
  }

  /** Returns a valid input, which may differ between calls. */
  public interface SeedFactory {
    byte[] createSeed() throws IOException;
  }

  protected final void addParser(Parser parser, SeedFactory seedFactory) {
    parsers.add(parser);
    seedFactories.add(seedFactory);
  }

  @Override
  public final List<byte[]> createSeeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (int index = 0; index < 12 * parsers.size(); index++) {
      int selector = index % parsers.size();
      seeds.add(
          Bytes.concat(new byte[] {(byte) selector}, seedFactories.get(selector).createSeed()));
    }
    return seeds;
  }

  @Override
  public final void parse(byte[] input) throws IOException {
    if (input.length > 0) {
      parsers
          .get(Byte.toUnsignedInt(input[0]) % parsers.size())
          .parse(Arrays.copyOfRange(input, 1, input.length));
    }
  }
}
