package dev.tallow.cli.install;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;

class SiteCheckTest {
  @Test
  void mergedPropertiesKeepTheOperatorsClassesAndPutTheCleanerLast() {
    assertThat(
            SiteCheck.mergeValues(
                "hbase.coprocessor.region.classes", List.of("Acl"), List.of("Plugin")))
        .containsExactly("Acl", "Plugin");
    assertThat(
            SiteCheck.mergeValues(
                "hbase.coprocessor.region.classes", List.of("Plugin", "Acl"), List.of("Plugin")))
        .containsExactly("Plugin", "Acl");
    assertThat(
            SiteCheck.mergeValues(
                "hbase.master.logcleaner.plugins",
                List.of("Plugin", "Own"),
                List.of("Ttl", "Plugin")))
        .containsExactly("Own", "Plugin");
    assertThat(
            SiteCheck.mergeValues(
                "hbase.master.logcleaner.plugins", List.of(), List.of("Ttl", "Plugin")))
        .containsExactly("Ttl", "Plugin");
    assertThat(
            SiteCheck.mergeValues("tallow.spool", List.of("hdfs://a/old"), List.of("hdfs://a/new")))
        .containsExactly("hdfs://a/new");
  }

  @Test
  void aCertificateWarnsBeforeItExpiresAndFailsAfterwards() {
    assertThat(Stream.of(91, 89, -1).map(Duration::ofDays).map(SiteCheck::classifyExpiry))
        .containsExactly(Finding.Result.OK, Finding.Result.WARNING, Finding.Result.FAILED);
  }

  @Test
  void overrideOfAMisspelledTenantIsReported() {
    Settings settings =
        new Settings(Map.of("tenants.Acme.retention", "365d", "tenants.globex.retention", "90d"));
    List<String> messages = new ArrayList<>();

    new RemoteCheck(settings)
        .checkOverrides((result, message) -> messages.add(message), List.of("acme", "globex"));

    assertThat(messages).singleElement().asString().contains("Acme").doesNotContain("globex");
  }

  @Test
  void warnsOfEachHdfsSettingThatWeakensAGuarantee() {
    Configuration configuration = new Configuration(false);
    assertThat(HdfsAdvice.listWarnings(configuration)).hasSize(3);
    for (String warning : HdfsAdvice.listWarnings(configuration)) {
      configuration.set(
          warning.substring(0, warning.indexOf(' ')), warning.substring(warning.lastIndexOf(' ')));
    }
    assertThat(HdfsAdvice.listWarnings(configuration)).isEmpty();

    configuration.set("dfs.client.block.write.replace-datanode-on-failure.policy", " never ");
    assertThat(HdfsAdvice.listWarnings(configuration))
        .singleElement()
        .asString()
        .contains("one replica");
  }
}
