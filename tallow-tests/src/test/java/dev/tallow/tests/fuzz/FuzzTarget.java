package dev.tallow.tests.fuzz;

import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.NewerFormatException;
import java.io.IOException;
import java.util.List;

/**
 * One parser under the fuzzer. A target adds the checksums that its format needs, so that mutations
 * reach the code behind them.
 */
public interface FuzzTarget {
  /** Returns valid inputs, from which the fuzzer starts. */
  List<byte[]> createSeeds() throws IOException;

  /** Parses {@code input}. An exception that is not a {@link #isRefusal refusal} is a finding. */
  void parse(byte[] input) throws IOException;

  /** Tests whether {@code error} is how the parser's contract reports invalid input. */
  default boolean isRefusal(Exception error) {
    return error instanceof CorruptObjectException || error instanceof NewerFormatException;
  }

  default int getHeapMebibytes() {
    return 96;
  }

  /** Returns normally if {@code input} is parsed or refused. */
  default void checkInput(byte[] input) throws IOException {
    try {
      parse(input);
    } catch (IOException | RuntimeException e) {
      if (!isRefusal(e)) {
        throw e;
      }
    }
  }
}
