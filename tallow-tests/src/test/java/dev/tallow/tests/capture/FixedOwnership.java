package dev.tallow.tests.capture;

import dev.tallow.core.work.Ownership;
import java.util.List;
import java.util.stream.IntStream;

/** Agent number {@code index} of {@code agentCount}. */
record FixedOwnership(String self, List<String> members) implements Ownership {
  static FixedOwnership of(int index, int agentCount) {
    List<String> members = IntStream.range(0, agentCount).mapToObj(i -> "agent" + i).toList();
    return new FixedOwnership(members.get(index), members);
  }

  @Override
  public String getSelf() {
    return self;
  }

  @Override
  public List<String> getMembers() {
    return members;
  }
}
