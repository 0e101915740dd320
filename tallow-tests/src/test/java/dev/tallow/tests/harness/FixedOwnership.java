package dev.tallow.tests.harness;

import dev.tallow.common.work.Ownership;
import java.util.List;
import java.util.stream.IntStream;

/** A membership that never changes. */
public record FixedOwnership(String self, List<String> members) implements Ownership {
  public static FixedOwnership ofAgent(int index, int agentCount) {
    List<String> members = IntStream.range(0, agentCount).mapToObj(i -> "agent" + i).toList();
    return new FixedOwnership(members.get(index), members);
  }

  public static FixedOwnership ofSingleMember(String name) {
    return new FixedOwnership(name, List.of(name));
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
