package dev.tallow.bench;

import dev.tallow.common.config.ConfigException;
import dev.tallow.devcluster.CommonOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow bench plot}. */
@Command(
    name = "tallow bench plot",
    description = "Draw the time series of benchmark runs, aligned at the start of the outage.")
final class PlotCommand implements Callable<Integer> {
  @Mixin CommonOptions common;

  @Parameters(paramLabel = "CSV", arity = "1..*", description = "Files that 'tallow bench' wrote.")
  List<Path> csvFiles = new ArrayList<>();

  @Option(
      names = "--svg",
      paramLabel = "FILE",
      description = "The plot (default ${DEFAULT-VALUE}).")
  Path svgFile = Path.of("bench.svg");

  @Override
  public Integer call() throws IOException {
    if (csvFiles.size() > Plot.MAX_SERIES_COUNT) {
      throw new ConfigException(
          csvFiles.size() + " CSV files were given; expected at most " + Plot.MAX_SERIES_COUNT);
    }
    List<TimeSeries> series = new ArrayList<>();
    for (Path file : csvFiles) {
      series.add(TimeSeries.read(file));
    }
    Files.writeString(svgFile, new Plot(series).formatSvg());
    common.print(Map.of("svg", svgFile.toString()), "Wrote " + svgFile);
    return 0;
  }
}
