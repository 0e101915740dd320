package dev.tallow.bench;

import com.google.common.xml.XmlEscapers;
import dev.tallow.bench.TimeSeries.Point;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Draws recovery-point age and retained bytes over time, with the phases of the first series. */
final class Plot {
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");
  static final int MAX_SERIES_COUNT = COLORS.size();
  private static final int LEFT = 60;
  private static final int WIDTH = 760;
  private static final int HEIGHT = 190;
  private static final int AGE_TOP = 60;
  private static final int RETAINED_TOP = 310;
  private static final int MAX_TICK_COUNT = 8;

  private final List<TimeSeries> series;
  private final double firstSeconds;
  private final double lastSeconds;
  private final StringBuilder svg = new StringBuilder();

  Plot(List<TimeSeries> series) {
    this.series = series;
    firstSeconds = -findMaximum(point -> -point.seconds());
    lastSeconds = Math.max(firstSeconds + 1, findMaximum(Point::seconds));
  }

  String formatSvg() {
    svg.setLength(0);
    append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 850 550' font-family='sans-serif' font-size='13'>");
    append("<rect width='850' height='550' fill='white'/>");
    for (int index = 0; index < series.size(); index++) {
      append(
          "<text x='%d' y='20' fill='%s' font-weight='bold'>%s</text>",
          LEFT + index * WIDTH / series.size(),
          COLORS.get(index),
          XmlEscapers.xmlContentEscaper().escape(series.get(index).name()));
    }
    drawPanel(
        AGE_TOP,
        "Recovery-point age, seconds (solid: worst tenant; dashed: median)",
        List.of(Point::worstAge, Point::medianAge));
    drawPanel(
        RETAINED_TOP,
        "Log retained at the source, MB",
        List.of(point -> point.retainedBytes() / 1e6));
    append(
        "<text x='%d' y='540' text-anchor='middle'>seconds since the outage began</text>",
        LEFT + WIDTH / 2);
    append("</svg>");
    return svg.toString();
  }

  /** The first of {@code values} sets the scale and is drawn solid; the others are dashed. */
  private void drawPanel(int top, String title, List<ToDoubleFunction<Point>> values) {
    double maximum = Math.max(1, findMaximum(values.get(0))) * 1.15;
    append("<text x='%d' y='%d'>%s</text>", LEFT, top - 8, title);
    drawPhases(top);
    for (long tick : listTicks(0, maximum)) {
      double y = top + HEIGHT * (1 - tick / maximum);
      append("<path d='M%d %.1fh%d' stroke='#ccc'/>", LEFT, y, WIDTH);
      append("<text x='%d' y='%.1f' text-anchor='end'>%d</text>", LEFT - 6, y + 4, tick);
    }
    for (long tick : listTicks(firstSeconds, lastSeconds)) {
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>",
          computeX(tick), top + HEIGHT + 17, tick);
    }
    for (int index = 0; index < series.size(); index++) {
      for (int valueIndex = 0; valueIndex < values.size(); valueIndex++) {
        StringBuilder coordinates = new StringBuilder();
        for (Point point : series.get(index).points()) {
          double y = top + HEIGHT * (1 - values.get(valueIndex).applyAsDouble(point) / maximum);
          coordinates.append(
              String.format(Locale.ROOT, "%.1f,%.1f ", computeX(point.seconds()), y));
        }
        append(
            "<polyline fill='none' stroke='%s' stroke-width='1.6' stroke-dasharray='%s' points='%s'/>",
            COLORS.get(index), valueIndex == 0 ? "none" : "4 3", coordinates.toString().strip());
      }
    }
  }

  private void drawPhases(int top) {
    Map<String, List<Point>> phases =
        series.get(0).points().stream().collect(Collectors.groupingBy(Point::phase));
    for (Phase phase : List.of(Phase.FULL, Phase.FAULTS, Phase.OUTAGE)) {
      List<Point> points = phases.get(phase.toString());
      if (points != null) {
        double left = computeX(points.get(0).seconds());
        double right = computeX(points.get(points.size() - 1).seconds());
        append(
            "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>",
            left, top, right - left, HEIGHT, phase == Phase.OUTAGE ? "#eee" : "#e8f0f8");
        append("<text x='%.1f' y='%d' fill='#555'>%s</text>", left + 4, top + 14, phase);
      }
    }
  }

  /** Lists the multiples within the range of a step that is 1, 2 or 5 times a power of ten. */
  private static long[] listTicks(double minimum, double maximum) {
    long step =
        LongStream.iterate(1, power -> power * 10)
            .flatMap(power -> LongStream.of(power, 2 * power, 5 * power))
            .filter(candidate -> (maximum - minimum) / candidate <= MAX_TICK_COUNT)
            .findFirst()
            .orElseThrow();
    return LongStream.rangeClosed(
            (long) Math.ceil(minimum / step), (long) Math.floor(maximum / step))
        .map(multiple -> multiple * step)
        .toArray();
  }

  private double computeX(double seconds) {
    return LEFT + WIDTH * (seconds - firstSeconds) / (lastSeconds - firstSeconds);
  }

  private double findMaximum(ToDoubleFunction<Point> value) {
    return series.stream()
        .flatMap(run -> run.points().stream())
        .mapToDouble(value)
        .max()
        .orElseThrow();
  }

  @com.google.errorprone.annotations.FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
