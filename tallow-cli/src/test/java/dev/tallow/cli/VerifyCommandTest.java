package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.rpc.api.VerifyResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
  @TempDir private Path directory;

  @Test
  void verificationFailsWhileEarlierDamageRemains() throws IOException {
    assertThat(executeVerify(List.of("object log/1 is missing"))).isEqualTo(1);
    assertThat(executeVerify(List.of())).isZero();
  }

  private int executeVerify(List<String> quarantined) throws IOException {
    VerifyResult result = new VerifyResult("acme", 1, 1, List.of(), quarantined, List.of());
    return FakeRemoteApi.executeCommand(
        Files.createTempDirectory(directory, "run"), uri -> result, "verify", "acme");
  }
}
