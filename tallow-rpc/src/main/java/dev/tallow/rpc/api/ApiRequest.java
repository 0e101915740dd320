package dev.tallow.rpc.api;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.status.Times;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parameters of a request, from its path and its query, and its body. */
public final class ApiRequest {
  private final Map<String, String> parameters;
  private final byte[] body;
  private final long receivedNanos = System.nanoTime();
  private final AccessControl.@Nullable Credential credential;

  ApiRequest(
      Map<String, String> parameters, byte[] body, AccessControl.@Nullable Credential credential) {
    this.credential = credential;
    this.parameters = parameters;
    this.body = body;
  }

  /** Returns the {@link System#nanoTime} at which this process read the request. */
  public long getReceivedNanos() {
    return receivedNanos;
  }

  public @Nullable String findParameter(String name) {
    return parameters.get(name);
  }

  /** Returns a required parameter. */
  public String getParameter(String name) {
    String text = parameters.get(name);
    if (text == null) {
      throw new ApiException(ApiException.BAD_REQUEST, "parameter " + name + " is required");
    }
    return text;
  }

  public <T> T parseParameter(String name, Function<String, T> parser, T defaultValue) {
    String text = parameters.get(name);
    try {
      return text == null ? defaultValue : parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          ApiException.BAD_REQUEST,
          "parameter " + name + " has the value '" + text + "': " + e.getMessage());
    }
  }

  /** Returns the tenant that the request's token is bound to, if any. */
  public Optional<TenantId> findScope() {
    return Optional.ofNullable(credential == null ? null : credential.actor().tenant());
  }

  AccessControl.Credential getCredential() {
    return Objects.requireNonNull(credential, "a public route has no credential");
  }

  /** Parses a time parameter to epoch milliseconds; an offset is relative to {@code now}. */
  public long parseTime(String name, Instant now, Instant defaultTime) {
    return parseParameter(name, text -> Times.parseTime(text, now), defaultTime).toEpochMilli();
  }

  public boolean isSet(String name) {
    return parseParameter(name, Units::parseBoolean, false);
  }

  /** Refuses a body other than none or {@code {}}, because the handler would ignore it. */
  void requireEmptyBody() throws IOException {
    if (!new String(body, StandardCharsets.UTF_8).isBlank()) {
      Map<?, ?> fields = parseBody(Map.class);
      if (!fields.isEmpty()) {
        throw new ApiException(
            ApiException.BAD_REQUEST,
            "unknown body fields %s; this route takes its parameters in the query"
                .formatted(fields.keySet()));
      }
    }
  }

  /** Parses the body, in which an unknown field is an error. */
  public <T> T parseBody(Class<T> type) throws IOException {
    try {
      T value =
          ApiJson.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readValue(body);
      if (value == null) {
        throw new ApiException(
            ApiException.BAD_REQUEST, "the request body is null; expected an object");
      }
      return value;
    } catch (JacksonException e) {
      Throwable cause = e.getCause();
      String message =
          cause instanceof ConfigException || cause instanceof IllegalArgumentException
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new ApiException(ApiException.BAD_REQUEST, "invalid request: " + message);
    } catch (CharConversionException e) {
      throw new ApiException(ApiException.BAD_REQUEST, "invalid request: " + e.getMessage());
    }
  }
}
