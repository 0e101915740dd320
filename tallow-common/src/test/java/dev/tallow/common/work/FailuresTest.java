package dev.tallow.common.work;

import static dev.tallow.common.work.Failures.describeFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;

class FailuresTest {
  private final IOException rootCause = new ConnectException("Connection refused\n\tat Rpc.call");

  @Test
  void rootCauseFollowsAFirstLineThatOmitsIt() {
    IOException failure =
        new IOException(
            "Failed after attempts=1, exceptions:\n" + rootCause,
            new IOException("call failed", rootCause));
    assertThat(describeFailure(failure))
        .isEqualTo(
            "Failed after attempts=1, exceptions: java.net.ConnectException: Connection refused");
  }

  @Test
  void describeFailureWithClassNamesBothClasses() {
    assertThat(Failures.describeFailureWithClass(new IOException("call failed", rootCause)))
        .isEqualTo(
            "java.io.IOException: call failed: java.net.ConnectException: Connection refused");
  }

  @Test
  void rootCauseIsNotRepeated() {
    assertThat(describeFailure(rootCause)).isEqualTo("Connection refused");
    assertThat(describeFailure(new IOException("write failed: " + rootCause, rootCause)))
        .isEqualTo("write failed: java.net.ConnectException: Connection refused");
  }

  @Test
  void classNameReplacesAMissingMessage() {
    assertThat(describeFailure(new EOFException())).isEqualTo("java.io.EOFException");
    assertThat(describeFailure(new IOException("read failed", new EOFException(""))))
        .isEqualTo("read failed: java.io.EOFException");
  }
}
