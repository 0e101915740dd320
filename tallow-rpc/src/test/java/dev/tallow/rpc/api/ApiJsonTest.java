package dev.tallow.rpc.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonMappingException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiJsonTest {
  record Request(Instant to) {}

  @ParameterizedTest
  @ValueSource(strings = {"", " "})
  void emptyTimeIsNoDefault(String text) {
    String body = "{\"to\": \"%s\"}".formatted(text);

    assertThatThrownBy(() -> ApiJson.MAPPER.readValue(body, Request.class))
        .isInstanceOf(JsonMappingException.class);
  }
}
