package dev.tallow.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SelectionSettingsTest {
  private static final List<String> NAMESPACES =
      List.of("hbase", "default", "acme", "acme_tmp", "Acme", "t1", "t12", "tallow_restore_9f");

  @Test
  void theDefaultExcludesOnlySystemAndStagingNamespaces() {
    assertThat(listIncluded(Map.of()))
        .containsExactly("default", "acme", "acme_tmp", "Acme", "t1", "t12");
  }

  @Test
  void exclusionTakesPrecedenceAndPatternsMatchWholeNames() {
    assertThat(
            listIncluded(
                Map.of("namespaces.include", "acme*, t?, tallow*", "namespaces.exclude", "*_tmp")))
        .containsExactly("acme", "t1");
  }

  @Test
  void aRegularExpressionIsRefused() {
    assertThatThrownBy(() -> listIncluded(Map.of("namespaces.exclude", "tmp.*")))
        .hasMessageContaining("pattern 'tmp.*' may hold only");
  }

  private static List<String> listIncluded(Map<String, String> values) {
    Settings settings = new Settings(values);
    return NAMESPACES.stream()
        .filter(name -> SelectionSettings.isIncluded(settings, name))
        .toList();
  }
}
