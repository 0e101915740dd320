package dev.tallow.server.recovery;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.status.SourceReport;
import dev.tallow.operations.status.SourceTenant;
import dev.tallow.source.spool.SpoolState.Mode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceModeCheckTest {
  private static final String NAME = "acme";

  private static SourceReport createReport(String name, Mode mode) {
    SourceTenant queue =
        new SourceTenant(name, 0, 0, new TenantId(name, 1), mode, null, 0, null, 0, 0, 0);
    LinkStatus link = new LinkStatus(true, 0, 0, Map.of(), Map.of(), null);
    return new SourceReport(
        0, null, 0, 0, 0, link, List.of(), List.of(), Map.of(), List.of(), List.of(queue));
  }

  private static void checkMode(Mode mode) throws InterruptedException {
    SourceModeCheck.requireActive(
        NAME, CompletableFuture.completedFuture(createReport(NAME, mode)));
  }

  @Test
  void serverRemovesOnlyATenantWithoutAQueueOrNamespace() {
    SourceReport other = createReport("other", Mode.ACTIVE);
    SourceModeCheck.requireUnknown(NAME, other, List.of("other"));

    assertThatThrownBy(() -> SourceModeCheck.requireUnknown(NAME, other, List.of(NAME)))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(
            () -> SourceModeCheck.requireUnknown(NAME, createReport(NAME, Mode.PAUSED), List.of()))
        .isInstanceOf(RefusedException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSED, tallow tenant resume acme",
    "REMOVED, tallow tenant resume acme",
    "EXCLUDED, include its namespace"
  })
  void tenantThatShipsNoLogIsRefused(Mode mode, String remedy) {
    assertThatThrownBy(() -> checkMode(mode))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(remedy);
  }

  @Test
  void activeTenantAndUnreachableSourceAreAccepted() {
    assertThatCode(
            () -> {
              checkMode(Mode.ACTIVE);
              SourceModeCheck.requireActive(
                  NAME, CompletableFuture.failedFuture(new IOException("no agent answers")));
            })
        .doesNotThrowAnyException();
  }
}
