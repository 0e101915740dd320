package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.CatalogState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepTest {
  private static CatalogState appendSegment(CatalogState state, Segment segment) {
    return CatalogMachine.INSTANCE.apply(state, new CatalogChange.AppendSegment(segment));
  }

  @Test
  void stepRejectsALogThatIsEmptyOrTruncatedOrHasAGap() throws IOException {
    Step step = new Step(100, 300, List.of());
    CatalogState truncated = appendSegment(CatalogState.EMPTY, Segment.ofIdle(0, 200));
    Segment gap = Segment.ofGap(200, 300, new Gap(Gap.Cause.REPOSITORY_LOSS, "rollback"));

    step.requireLog(appendSegment(truncated, Segment.ofIdle(200, 300)));
    for (CatalogState state :
        List.of(CatalogState.EMPTY, truncated, appendSegment(truncated, gap))) {
      assertThatThrownBy(() -> step.requireLog(state))
          .isInstanceOf(PinnedImage.UnavailableException.class)
          .hasMessageContaining("lacks the log after");
    }
  }
}
