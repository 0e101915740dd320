package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BalancedOwnershipTest {
  @TempDir Path directory;
  private final List<String> names = new ArrayList<>(List.of("a", "b", "c", "d", "e", "f"));
  private final List<BalancedOwnership> members = new ArrayList<>();

  private record Member(String getSelf, List<String> names) implements Ownership {
    @Override
    public List<String> getMembers() {
      return List.copyOf(names);
    }
  }

  @BeforeEach
  void createMembers() {
    names.forEach(
        name ->
            members.add(
                new BalancedOwnership(
                    new Member(name, names), Storages.open(new FileObjectStore(directory)))));
  }

  /** Returns the owned share of 400 tenants whose rates follow Zipf's law. */
  private static Map<String, Long> measureRates(Ownership member, long largestRate) {
    return IntStream.rangeClosed(1, 400)
        .boxed()
        .filter(rank -> member.owns("tenant" + rank))
        .collect(Collectors.toMap(rank -> "tenant" + rank, rank -> largestRate / rank));
  }

  /** Returns the busiest member's load over the mean after {@code roundCount} rounds. */
  private double runRounds(int roundCount, long largestRate) throws IOException {
    for (int round = 0; round < roundCount; round++) {
      for (BalancedOwnership member : members) {
        member.reportLoad(new Placement.Load(0, measureRates(member, largestRate)));
      }
      for (BalancedOwnership member : members) {
        member.readPlacement();
      }
    }
    List<Map<String, Long>> rates =
        members.stream().map(member -> measureRates(member, largestRate)).toList();
    assertThat(rates).flatMap(Map::keySet).hasSize(400).doesNotHaveDuplicates();
    LongSummaryStatistics totals =
        rates.stream()
            .mapToLong(owned -> owned.values().stream().reduce(0L, Long::sum))
            .summaryStatistics();
    return totals.getMax() / totals.getAverage();
  }

  @Test
  void unevenTenantsAreBalancedByFewMovesAndThenStay() throws IOException {
    assertThat(runRounds(0, 12_600_000)).isGreaterThan(1.4);
    assertThat(runRounds(10, 12_600_000)).isLessThanOrEqualTo(1.2);
    Placement placement = members.get(0).getPlacement();
    assertThat(placement.owners()).hasSizeLessThan(40);
    runRounds(3, 12_600_000);
    assertThat(members.get(0).getPlacement()).isEqualTo(placement);
  }

  @Test
  void lightLoadMovesNoTenant() throws IOException {
    runRounds(3, 500_000);
    assertThat(members.get(0).getPlacement()).isEqualTo(Placement.NONE);
  }

  @Test
  void tenantsOfALostMemberHaveOwnersBeforeTheNextRound() throws IOException {
    runRounds(3, 12_600_000);
    String lost = members.get(0).getPlacement().owners().values().iterator().next();
    members.remove(names.indexOf(lost));
    names.remove(lost);
    assertThat(runRounds(0, 12_600_000)).isLessThan(2);
  }
}
