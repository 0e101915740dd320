package dev.tallow.source.spool;

import dev.tallow.common.work.Ownership;
import java.util.List;

/** The ownership of a site with one agent. */
record SingleMember() implements Ownership {
  @Override
  public String getSelf() {
    return "agent";
  }

  @Override
  public List<String> getMembers() {
    return List.of(getSelf());
  }
}
