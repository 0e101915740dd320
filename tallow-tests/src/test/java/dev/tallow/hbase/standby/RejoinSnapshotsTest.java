package dev.tallow.hbase.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.FakeSites;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.catalog.Controls;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.snapshot.HBaseSnapshotException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinSnapshotsTest {
  private final Queue<String> snapshotErrors = new ArrayDeque<>();
  private final List<String> operations = new ArrayList<>();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"CorruptedSnapshotException", "FileNotFoundException"})
  void tableWithAMissingFileIsDisabledForItsSnapshot(String cause) throws Exception {
    snapshotErrors.add(cause);

    assertThat(takeNextSnapshot()).isTrue();
    assertThat(operations).containsExactly("snapshot", "disableTable", "snapshot", "enableTable");
  }

  @Test
  void tableIsEnabledAgainIfTheSecondSnapshotFails() {
    snapshotErrors.addAll(List.of("CorruptedSnapshotException", "timeout"));

    assertThatThrownBy(this::takeNextSnapshot).hasMessage("timeout");
    assertThat(operations).endsWith("enableTable");
  }

  @Test
  void otherFailureLeavesTheTableEnabled() {
    snapshotErrors.add("timeout");

    assertThatThrownBy(this::takeNextSnapshot).hasMessage("timeout");
    assertThat(operations).containsExactly("snapshot");
  }

  private boolean takeNextSnapshot() throws Exception {
    try (HBaseSite site =
        FakeSites.createSite(directory, (proxy, method, arguments) -> handleCall(method))) {
      return new RejoinSnapshots(site, new TenantId("acme", 1), Controls.NONE.getPrimary())
          .takeNextSnapshot();
    }
  }

  private Object handleCall(Method method) throws HBaseSnapshotException {
    return switch (method.getName()) {
      case "listNamespaces" -> new String[] {"acme"};
      case "listSnapshots" -> List.of();
      case "listTableNamesByNamespace" -> new TableName[] {TableName.valueOf("acme:t")};
      case "isTableEnabled" -> true;
      default -> {
        operations.add(method.getName());
        if (method.getName().equals("snapshot") && !snapshotErrors.isEmpty()) {
          throw new HBaseSnapshotException(snapshotErrors.remove());
        }
        yield null;
      }
    };
  }
}
