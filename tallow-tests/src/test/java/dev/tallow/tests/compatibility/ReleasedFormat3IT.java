package dev.tallow.tests.compatibility;

import dev.tallow.tests.harness.ClusterFixture;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repository with format 3 documents and packed chunks. */
class ReleasedFormat3IT extends ReleasedRepositoryCases {
  private static final String NAME = "format-3";

  @RegisterExtension static final ClusterFixture FIXTURE = createFixture(NAME);

  ReleasedFormat3IT() {
    super(FIXTURE, NAME);
  }
}
