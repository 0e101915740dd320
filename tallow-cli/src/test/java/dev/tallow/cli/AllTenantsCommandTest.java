package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tallow.common.primary.Site;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.SwitchoverView;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first tenant's requests keep failing, and every other tenant is served. */
class AllTenantsCommandTest {
  private static final List<String> NAMES =
      IntStream.range(100, 160).mapToObj(index -> "t" + index).toList();

  @ParameterizedTest
  @ValueSource(strings = {"promote", "switchover"})
  void failingTenantStopsNoOther(String command, @TempDir Path directory) throws Exception {
    Set<String> servedNames = ConcurrentHashMap.newKeySet();

    int exitCode =
        FakeRemoteApi.executeCommand(
            directory,
            uri -> {
              if (!uri.getPath().endsWith(command)) {
                return createReport();
              }
              String name = Splitter.on('/').splitToList(uri.getPath()).get(3);
              if (name.equals(NAMES.get(0))) {
                return new ApiException(ApiException.UNAVAILABLE, "the catalog is unreadable");
              }
              servedNames.add(name);
              return command.equals("promote")
                  ? Map.of("tenant", name, "promoted", true, "warnings", List.of())
                  : new SwitchoverView(
                      name, SwitchoverView.State.COMPLETE, Site.REMOTE, 2, null, null, null);
            },
            "standby",
            command,
            "--all",
            "--to",
            "remote",
            "--timeout",
            "1ms");

    assertThat(exitCode).isEqualTo(TallowCommand.FAILURE);
    assertThat(servedNames).containsExactlyInAnyOrderElementsOf(NAMES.subList(1, NAMES.size()));
  }

  private static Object createReport() {
    return Map.of(
        "problems",
        List.of(),
        "tenants",
        NAMES.stream().map(name -> Map.of("key", name + "@1", "standby", Map.of())).toList());
  }
}
