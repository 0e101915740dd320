package dev.tallow.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.workload.Cut;
import dev.tallow.workload.history.RequestEffect.PutCell;
import dev.tallow.workload.history.RequestEffect.Tombstone;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowRecordTest {
  private final SerialRow row = new SerialRow();

  @BeforeEach
  void writeThreeStates() {
    write(10, 12, Outcome.ACKNOWLEDGED, "v1");
    write(20, 22, Outcome.ACKNOWLEDGED, "v2");
    write(30, 32, Outcome.ACKNOWLEDGED, "v3");
  }

  @Test
  void acceptsOnlyTheStatesThatACutCanHave() {
    assertThat(listValidStates(Cut.at(9))).containsExactly("");
    assertThat(listValidStates(Cut.at(19))).containsExactly("v1");
    assertThat(listValidStates(Cut.at(20))).containsExactly("v1", "v2");
    assertThat(listValidStates(Cut.at(22))).containsExactly("v1", "v2");
    assertThat(listValidStates(Cut.at(23))).containsExactly("v2");
    assertThat(listValidStates(Cut.atLeast(23))).containsExactly("v2", "v3");
    assertThat(listValidStates(Cut.at(26).withClockUncertainty(Duration.ofMillis(4))))
        .containsExactly("v1", "v2", "v3");
  }

  @Test
  void reportsADroppedRow() {
    assertThat(check(Map.of(), Cut.at(25))).singleElement().asString().contains("row r has {}");
  }

  @Test
  void reportsAnExtraRow() {
    assertThat(check(Map.of("r", "v2", "x", "v1"), Cut.at(25)))
        .singleElement()
        .asString()
        .contains("row x was never written");
  }

  @Test
  void reportsARevertedRow() {
    assertThat(check(Map.of("r", "v1"), Cut.atLeast(25)))
        .singleElement()
        .asString()
        .contains("the state after step 1");
  }

  @Test
  void permitsAnUnknownRequestUntilALaterOneIsRequired() {
    write(40, 42, Outcome.UNKNOWN, "v3");
    assertThat(row.isUnresolved()).isTrue();
    row.recordRead("v4", 60);
    write(70, 72, Outcome.ACKNOWLEDGED, "v5");
    assertThat(listValidStates(Cut.at(39))).containsExactly("v3");
    assertThat(listValidStates(Cut.at(65))).containsExactly("v3", "v4");
    assertThat(listValidStates(Cut.at(73))).containsExactly("v5");
  }

  @Test
  void permitsBothStatesWhenAPurgeUnmasksAPut() {
    applyDelete(34, new Tombstone("", 5, false), "");
    row.recordRequest(
        new Request("put", 40, 42, Outcome.ACKNOWLEDGED),
        new RequestEffect(List.of(new PutCell("a:q0@", 3L, "x")), List.of(), cell -> false));
    row.recordRead("", 42);
    row.recordRead("a:q0@3=x", 50);

    assertThat(row.findViolation("", Cut.at(60))).isEmpty();
    assertThat(row.findViolation("a:q0@3=x", Cut.at(60))).isEmpty();
    assertThat(row.findViolation("v3", Cut.at(60))).isPresent();
    assertThat(row.listSourceChanges()).containsExactly(SourceChange.UNMASKED_PUT);
  }

  /**
   * In order: a lost newest version, a deleted version, an unwritten value, an unwritten column.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:q1@1=y",
        "a:q0@1=x a:q1@2=z",
        "a:q0@1=x a:q1@1=w",
        "a:q0@1=x a:q1@1=y b:q0@1=x"
      })
  void rejectsASourceChangeThatNoCompactionCauses(String state) {
    uncoverVersion();
    row.recordRead(state, 50);

    assertThat(row.listSourceChanges()).contains(SourceChange.UNEXPLAINED);
    assertThat(check(Map.of("r", state), Cut.at(60)))
        .singleElement()
        .asString()
        .contains("changed at the source");
  }

  @Test
  void rejectsALostVersionBelowTheFamilyLimit() {
    write(34, 35, Outcome.ACKNOWLEDGED, "b:q0@3=z b:q0@2=y b:q0@1=x");
    applyDelete(40, new Tombstone("b:q0@", 3, true), "b:q0@2=y b:q0@1=x");
    row.recordRead("b:q0@2=y", 50);

    assertThat(row.listSourceChanges()).containsExactly(SourceChange.UNEXPLAINED);
  }

  @Test
  void rejectsALossDuringARequestToAnotherColumn() {
    uncoverVersion();
    applyDelete(50, new Tombstone("a:q1@", 9, false), "");

    assertThat(row.listSourceChanges()).containsExactly(SourceChange.UNEXPLAINED);
  }

  @Test
  void permitsOnlyTheVanishedCellToDifferAfterLaterWrites() {
    uncoverVersion();
    row.recordRead("a:q0@1=x", 50);
    write(60, 62, Outcome.ACKNOWLEDGED, "a:q0@2=z");
    assertThat(
            Stream.of(
                    "a:q0@2=z",
                    "a:q0@2=z a:q1@1=y",
                    "a:q0@2=z a:q1@1=w",
                    "a:q0@1=x a:q1@1=y",
                    "a:q1@1=y",
                    "")
                .filter(state -> row.findViolation(state, Cut.at(70)).isEmpty()))
        .containsExactly("a:q0@2=z", "a:q0@2=z a:q1@1=y");
    assertThat(row.listSourceChanges()).containsExactly(SourceChange.DROPPED_VERSION);
  }

  @Test
  void rejectsTheVanishedCellAfterADeleteThatCoversIt() {
    uncoverVersion();
    row.recordRead("a:q0@1=x", 50);
    applyDelete(60, new Tombstone("a:q1@", 9, false), "a:q0@1=x");
    assertThat(row.findViolation("a:q0@1=x a:q1@1=y", Cut.at(55))).isEmpty();
    assertThat(row.findViolation("a:q0@1=x a:q1@1=y", Cut.at(70))).isPresent();
  }

  @Test
  void ordersConcurrentIncrementsByTheirResults() {
    ContendedRow counter = new ContendedRow();
    counter.recordWrite(new Request("increment", 10, 30, Outcome.ACKNOWLEDGED), formatCount(1), 1);
    counter.recordWrite(new Request("increment", 10, 20, Outcome.ACKNOWLEDGED), formatCount(2), 2);
    counter.recordWrite(new Request("increment", 40, 50, Outcome.UNKNOWN), null, 0);
    counter.recordWrite(new Request("increment", 40, 50, Outcome.FAILED), null, 0);
    assertThat(
            LongStream.rangeClosed(1, 4)
                .filter(count -> counter.findViolation(formatCount(count), Cut.at(25)).isEmpty()))
        .containsExactly(2L);
    assertThat(
            LongStream.rangeClosed(1, 4)
                .filter(count -> counter.findViolation(formatCount(count), Cut.at(60)).isEmpty()))
        .containsExactly(2L, 3L);
  }

  @Test
  void ordersConcurrentPutsByRealTime() {
    ContendedRow register = new ContendedRow();
    register.recordWrite(new Request("put", 10, 12, Outcome.ACKNOWLEDGED), "v1", 0);
    register.recordWrite(new Request("put", 20, 24, Outcome.ACKNOWLEDGED), "v2", 0);
    register.recordWrite(new Request("put", 21, 23, Outcome.ACKNOWLEDGED), "v3", 0);
    register.recordWrite(new Request("put", 40, 42, Outcome.ACKNOWLEDGED), "v4", 0);
    assertThat(listValidStates(register, Cut.at(30))).containsExactly("v2", "v3");
  }

  @Test
  void treatsOnlyRejectionsAsFailures() {
    assertThat(Outcome.classify(new IOException(new ConnectException()))).isEqualTo(Outcome.FAILED);
    assertThat(Outcome.classify(new IOException(new SocketTimeoutException())))
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void rowMutationsWithOneRejectedMutationMayBeApplied() {
    Exception error =
        new RetriesExhaustedWithDetailsException(
            List.of(new ConnectException()),
            List.of(new Delete(Bytes.toBytes("row"))),
            List.of("null"));
    assertThat(Outcome.classify(error)).isEqualTo(Outcome.UNKNOWN);
  }

  private void write(long beginTime, long endTime, Outcome outcome, String state) {
    // The states v1 to v5 have the empty column name.
    List<PutCell> puts =
        CellText.groupByColumn(state).values().stream()
            .map(cell -> new PutCell(CellText.parseColumn(cell), null, CellText.parseValue(cell)))
            .collect(Collectors.toCollection(ArrayList::new));
    puts.add(new PutCell("", null, null));
    row.recordRequest(
        new Request("put", beginTime, endTime, outcome),
        new RequestEffect(puts, List.of(), cell -> false));
    row.recordRead(state, endTime);
  }

  private void applyDelete(long beginTime, Tombstone tombstone, String state) {
    row.recordRequest(
        new Request("delete", beginTime, beginTime + 2, Outcome.ACKNOWLEDGED),
        new RequestEffect(List.of(), List.of(tombstone), tombstone::appliesTo));
    row.recordRead(state, beginTime + 2);
  }

  private void uncoverVersion() {
    write(34, 35, Outcome.ACKNOWLEDGED, "a:q0@1=x a:q1@1=y");
    write(36, 37, Outcome.ACKNOWLEDGED, "a:q0@1=x a:q1@2=z");
    applyDelete(40, new Tombstone("a:q1@", 2, true), "a:q0@1=x a:q1@1=y");
  }

  private List<String> check(Map<String, String> states, Cut cut) {
    return RowRecord.checkRows(Map.of("r", row), states, cut).violations();
  }

  private List<String> listValidStates(Cut cut) {
    return listValidStates(row, cut);
  }

  private static List<String> listValidStates(RowRecord record, Cut cut) {
    return Stream.of("", "v1", "v2", "v3", "v4", "v5")
        .filter(state -> record.findViolation(state, cut).isEmpty())
        .toList();
  }

  private static String formatCount(long count) {
    return "a:v@1=" + Bytes.toStringBinary(Bytes.toBytes(count));
  }
}
