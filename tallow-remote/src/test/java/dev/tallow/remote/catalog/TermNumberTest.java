package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A switchover's term has a floor above the sequence ids of the drained primary. */
class TermNumberTest extends SiteLogTestBase {
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "7, 8"})
  void termFollowsThatOfTheTablesSequenceIds(long tableTerm, long expectedNumber)
      throws IOException {
    sites.get(Site.SOURCE).maxSequenceId = (tableTerm << 44) + 5;

    completeSwitchover();

    assertThat(readRecord().getTerm().number()).isEqualTo(expectedNumber);
  }

  @Test
  void sequenceIdThatWouldExhaustTheTermsCancelsTheSwitchover() throws IOException {
    sites.get(Site.SOURCE).maxSequenceId = Long.MAX_VALUE - (1L << 44);

    completeDrain();

    assertThat(readRequest().error()).contains("has sequence id");
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRecord().getTerm().number()).isOne();
  }
}
