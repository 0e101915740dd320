package dev.tallow.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.ConfigException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;

class PlotTest {
  private static final String HEADER = "seconds,phase,age_worst,age_median,retained_bytes\r\n";

  @TempDir Path directory;

  @Test
  void drawsEachSampleRelativeToTheOutage() throws Exception {
    Path file = directory.resolve("a<b.csv");
    Files.writeString(
        file, "\uFEFF" + HEADER + "90,full,0,0,0\r\n100,outage,5,2,9\r\n110,catch_up,10,0,0\r\n");
    TimeSeries series = TimeSeries.read(file);
    assertThat(series.points())
        .extracting(TimeSeries.Point::seconds)
        .containsExactly(-10.0, 0.0, 10.0);

    Document svg =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new InputSource(new StringReader(new Plot(List.of(series)).formatSvg())));
    assertThat(svg.getDocumentElement().getTextContent()).contains("a<b", "outage");
    Element worstAge = (Element) svg.getElementsByTagName("polyline").item(0);
    assertThat(worstAge.getAttribute("points")).isEqualTo("60.0,250.0 440.0,167.4 820.0,84.8");
  }

  @Test
  void rejectsATruncatedSample() throws IOException {
    Path file = Files.writeString(directory.resolve("run.csv"), HEADER + "90,full,1");
    assertThatThrownBy(() -> TimeSeries.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("run.csv has an incomplete or invalid sample");
  }
}
