package dev.tallow.tests.commands;

import java.util.Random;

/** What fails during one round of commands. */
public enum CommandFault {
  NONE,
  LINK_DOWN,
  /** The source's HBase and its agents. */
  SOURCE_DOWN,
  REMOTE_HBASE_DOWN,
  /** The remote HBase and the servers, and with them the repository. */
  REMOTE_DOWN,
  REPOSITORY_FULL,
  /** A copy from before an earlier round replaces the repository. */
  REPOSITORY_OLDER,
  /** Both, as when servers start on the second copy. */
  REPOSITORY_OLDER_SOURCE_DOWN;

  public boolean replacesRepository() {
    return this == REPOSITORY_OLDER || this == REPOSITORY_OLDER_SOURCE_DOWN;
  }

  public static CommandFault draw(Random random) {
    return random.nextInt(4) == 0 ? NONE : values()[1 + random.nextInt(values().length - 1)];
  }
}
