package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.Cell;

/** What one table has answered to a series of {@link RandomRequests}. */
public final class RecordedAnswers {
  private static final int MAX_REPORTED_COUNT = 3;

  private record Answer(String request, List<String> items) {}

  private final List<Answer> answers = new ArrayList<>();

  public void addCells(Object request, List<Cell> cells) {
    answers.add(
        new Answer(request.toString(), cells.stream().map(RandomRequests::formatCell).toList()));
  }

  public void addResult(Object request, boolean result) {
    answers.add(new Answer(request.toString(), List.of(Boolean.toString(result))));
  }

  /** Fails with the first requests whose answers differ from those of {@code expected}. */
  public void assertEqualTo(RecordedAnswers expected, String stage) {
    assertThat(expected.answers).as(stage).hasSameSizeAs(answers).anyMatch(a -> !a.items.isEmpty());
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < answers.size(); index++) {
      List<String> actualItems = answers.get(index).items;
      List<String> expectedItems = expected.answers.get(index).items;
      if (!actualItems.equals(expectedItems) && differences.size() < MAX_REPORTED_COUNT) {
        differences.add(
            "%s: extra %s, missing %s"
                .formatted(
                    answers.get(index).request,
                    listMissingItems(actualItems, expectedItems),
                    listMissingItems(expectedItems, actualItems)));
      }
    }
    assertThat(differences).as(stage).isEmpty();
  }

  private static List<String> listMissingItems(List<String> items, List<String> other) {
    return items.stream().filter(item -> !other.contains(item)).limit(MAX_REPORTED_COUNT).toList();
  }
}
