package dev.tallow.tests.encoding;

import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.RunFormat;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.ShapeSample;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Prints the run format's bytes per WAL byte and its speeds, for each shape and segment size.
 * Arguments: the effort, the segment sizes in kB separated by commas, and optionally files whose
 * lines are values.
 */
public final class EncodingBenchmark {
  private static final int SAMPLE_BYTES = 16_000_000;
  private static final int MAX_BATCH_BYTES = 20_000;
  private static final int REPETITION_COUNT = 5;
  private static final RunFormat FORMAT = new ColumnarRunFormat();

  private EncodingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    RunFormat.Effort effort = RunFormat.Effort.valueOf(arguments[0]);
    System.out.println("ratio, and MB of WAL per CPU second to encode/decode");
    for (String kilobytes : arguments[1].split(",", -1)) {
      int segmentBytes = Integer.parseInt(kilobytes) * 1000;
      int batchBytes = Math.min(MAX_BATCH_BYTES, Math.max(2000, segmentBytes / 16));
      Map<String, LogSample> samples = new LinkedHashMap<>();
      for (Shape shape : Shape.BY_ENCODING) {
        samples.put(
            shape.name(), new LogSample(new ShapeSample(shape, 1, batchBytes)::generateBatch));
      }
      for (String file : List.of(arguments).subList(2, arguments.length)) {
        Path path = Path.of(file);
        samples.put(
            path.getFileName().toString(),
            new LogSample(LogSample.readLines(Files.readAllLines(path))));
      }
      System.out.printf(Locale.ROOT, "%5s kB", kilobytes);
      for (Map.Entry<String, LogSample> sample : samples.entrySet()) {
        System.out.print(
            "  " + sample.getKey() + " " + measureSample(sample.getValue(), segmentBytes, effort));
      }
      System.out.println();
    }
  }

  /** Speeds are the best of the repetitions, since the first ones include compilation. */
  private static String measureSample(LogSample sample, int segmentBytes, RunFormat.Effort effort)
      throws IOException {
    List<List<Cell>> segments = new ArrayList<>();
    double walBytes = 0;
    while (walBytes < SAMPLE_BYTES) {
      segments.add(sample.generateSegment(segmentBytes));
      walBytes += LogSample.countWalBytes(segments.get(segments.size() - 1));
    }
    long encodeNanos = Long.MAX_VALUE;
    long decodeNanos = Long.MAX_VALUE;
    List<byte[]> runs = List.of();
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      long start = getCpuNanos();
      runs = segments.stream().map(cells -> encodeRun(cells, effort)).toList();
      long middle = getCpuNanos();
      List<List<Cell>> decoded = new ArrayList<>();
      for (byte[] run : runs) {
        decoded.add(decodeRun(run));
      }
      decodeNanos = Math.min(decodeNanos, getCpuNanos() - middle);
      encodeNanos = Math.min(encodeNanos, middle - start);
      if (!decoded.equals(segments)) {
        throw new IllegalStateException(
            "a run of " + segmentBytes + " bytes decodes to other cells");
      }
    }
    return String.format(
        Locale.ROOT,
        "%.4f %4.0f/%4.0f",
        runs.stream().mapToLong(run -> run.length).sum() / walBytes,
        walBytes * 1e3 / encodeNanos,
        walBytes * 1e3 / decodeNanos);
  }

  private static byte[] encodeRun(List<Cell> cells, RunFormat.Effort effort) {
    RunFormat.Writer writer = FORMAT.newWriter(effort);
    cells.forEach(cell -> writer.append("data", cell));
    return writer.finish().content();
  }

  private static List<Cell> decodeRun(byte[] run) throws IOException {
    List<Cell> cells = new ArrayList<>();
    try (CellCursor cursor = FORMAT.open("run", run).read("data", KeyRange.ALL)) {
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        cells.add(cell);
      }
    }
    return cells;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
