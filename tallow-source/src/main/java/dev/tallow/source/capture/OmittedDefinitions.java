package dev.tallow.source.capture;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Placeholders for the definitions that the master's journal had no space for. */
public final class OmittedDefinitions {
  private static final String CAUSE = "the master's journal omitted the definition";
  private static final byte[] DESCRIPTOR = CAUSE.getBytes(StandardCharsets.UTF_8);

  private OmittedDefinitions() {}

  /** An alter stays one, because unlike other operations it does not follow the open regions. */
  public static Operation createAlterPlaceholder(String table) {
    return new Operation.AlterTable(new TableSchema(table, DESCRIPTOR, List.of()));
  }

  /** {@code table} is empty for the definition of a namespace. */
  public static Operation createPlaceholder(String table) {
    return new Operation.InvalidateTable(table, CAUSE);
  }

  public static boolean isPlaceholder(@Nullable Operation operation) {
    return operation instanceof Operation.AlterTable alter
        ? Arrays.equals(alter.schema().descriptor(), DESCRIPTOR)
        : operation instanceof Operation.InvalidateTable invalidation
            && invalidation.cause().equals(CAUSE);
  }
}
