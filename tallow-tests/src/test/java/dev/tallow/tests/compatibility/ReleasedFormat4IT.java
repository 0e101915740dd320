package dev.tallow.tests.compatibility;

import dev.tallow.tests.harness.ClusterFixture;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repository with format 4 documents and a recorded retention. */
class ReleasedFormat4IT extends ReleasedRepositoryCases {
  private static final String NAME = "format-4";

  @RegisterExtension static final ClusterFixture FIXTURE = createFixture(NAME);

  ReleasedFormat4IT() {
    super(FIXTURE, NAME);
  }
}
