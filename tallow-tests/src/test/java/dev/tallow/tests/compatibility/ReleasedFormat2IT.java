package dev.tallow.tests.compatibility;

import dev.tallow.tests.harness.ClusterFixture;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repository with run format 2 and a table backup. */
class ReleasedFormat2IT extends ReleasedRepositoryCases {
  private static final String NAME = "format-2";

  @RegisterExtension static final ClusterFixture FIXTURE = createFixture(NAME);

  ReleasedFormat2IT() {
    super(FIXTURE, NAME);
  }
}
