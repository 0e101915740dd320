package dev.tallow.tests.compatibility;

import dev.tallow.tests.harness.ClusterFixture;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The repository of release 0.1.0, with every format at version 1. */
class ReleasedRepositoryIT extends ReleasedRepositoryCases {
  private static final String NAME = "0.1.0";

  @RegisterExtension static final ClusterFixture FIXTURE = createFixture(NAME);

  ReleasedRepositoryIT() {
    super(FIXTURE, NAME);
  }
}
