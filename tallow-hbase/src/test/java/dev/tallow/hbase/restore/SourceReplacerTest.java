package dev.tallow.hbase.restore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.full.FailbackRemote;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceReplacerTest {
  @Test
  void tableThatHBaseCannotCloneIsRefusedBeforeTheSiteIsUsed() {
    TableSchema schema = new TableSchema("t".repeat(223 - "acme:".length()), Cell.EMPTY, List.of());
    FailbackRemote.Plan plan =
        new FailbackRemote.Plan(
            1,
            NamespaceSettings.DEFAULT,
            List.of(new FailbackRemote.Table(schema, true, List.of(), List.of())));
    SourceReplacer replacer =
        new SourceReplacer(
            null, null, new FullRemote.FullId(new TenantId("acme", 1), "acme-f1"), plan);

    assertThatThrownBy(replacer::createStaging)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("exceeds 222 bytes");
  }
}
