package dev.tallow.bench;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The plotted columns of a CSV file that {@link Recorder} wrote.
 *
 * @param name the file's name without its extension
 */
record TimeSeries(String name, List<Point> points) {
  /** One sample. {@code seconds} counts from the start of the outage, or else of the run. */
  record Point(
      double seconds, String phase, double worstAge, double medianAge, double retainedBytes) {}

  private static final List<String> COLUMNS =
      List.of("seconds", "phase", "age_worst", "age_median", "retained_bytes");

  static TimeSeries read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new ConfigException(file + " is not a file; expected a CSV file of 'tallow bench'");
    }
    List<List<String>> rows =
        Files.readAllLines(file).stream()
            .filter(line -> !line.isBlank())
            .map(line -> Splitter.on(',').trimResults().splitToList(line.replace("\uFEFF", "")))
            .toList();
    if (rows.size() < 2 || !rows.get(0).containsAll(COLUMNS)) {
      throw new ConfigException(file + " has no samples with the columns " + COLUMNS);
    }
    List<Integer> indexes = COLUMNS.stream().map(rows.get(0)::indexOf).toList();
    List<List<String>> samples = rows.subList(1, rows.size());
    try {
      List<String> origin =
          samples.stream()
              .filter(row -> row.get(indexes.get(1)).equals(Phase.OUTAGE.toString()))
              .findFirst()
              .orElse(samples.get(0));
      double originSeconds = Double.parseDouble(origin.get(indexes.get(0)));
      return new TimeSeries(
          MoreFiles.getNameWithoutExtension(file),
          samples.stream()
              .map(row -> parsePoint(indexes.stream().map(row::get).toList(), originSeconds))
              .toList());
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new ConfigException(file + " has an incomplete or invalid sample: " + e.getMessage());
    }
  }

  private static Point parsePoint(List<String> fields, double originSeconds) {
    return new Point(
        Double.parseDouble(fields.get(0)) - originSeconds,
        fields.get(1),
        Double.parseDouble(fields.get(2)),
        Double.parseDouble(fields.get(3)),
        Double.parseDouble(fields.get(4)));
  }
}
