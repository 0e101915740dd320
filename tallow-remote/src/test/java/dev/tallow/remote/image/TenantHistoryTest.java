package dev.tallow.remote.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantHistoryTest {
  @ParameterizedTest
  @CsvSource({"a,c,acm", "f,m,cfm", "x,'',cmx", "'',m,m", "c,'',c", "'','',''", "c,m,cm"})
  void regionReplacesTheSplitKeysInItsRange(String start, String end, String expectedKeys) {
    TenantHistory history =
        new TenantHistory(new FullManifest(1, 2, NamespaceSettings.DEFAULT, List.of()), "full");
    TableSchema schema = new TableSchema("orders", new byte[0], List.of());
    history.apply(
        3, new Operation.CreateTable(schema, List.of(new byte[] {'c'}, new byte[] {'m'})));

    history.apply(
        4,
        new Operation.DefineRegion(
            "orders", new KeyRange(start.getBytes(UTF_8), end.getBytes(UTF_8))));

    List<byte[]> keys = Iterables.getOnlyElement(history.getTables()).getSplitKeys();
    assertThat(keys).allMatch(key -> key.length > 0);
    assertThat(keys.stream().map(key -> new String(key, UTF_8)).collect(Collectors.joining()))
        .isEqualTo(expectedKeys);
  }
}
