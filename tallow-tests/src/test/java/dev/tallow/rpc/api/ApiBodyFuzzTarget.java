package dev.tallow.rpc.api;

import dev.tallow.tests.fuzz.RandomRecords;
import dev.tallow.tests.fuzz.SelectingFuzzTarget;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The JSON bodies, times and sizes that the HTTP API accepts. */
public final class ApiBodyFuzzTarget extends SelectingFuzzTarget {
  public ApiBodyFuzzTarget() {
    RandomRecords records = new RandomRecords();
    for (Class<?> type :
        List.of(RestoreView.Request.class, BackupView.Request.class, TokenView.Request.class)) {
      addParser(
          input -> new ApiRequest(Map.of(), input, null).parseBody(type),
          () -> ApiJson.MAPPER.writeValueAsBytes(records.create(type)));
    }
    for (String time : List.of("2027-01-07T10:00:00.123+01:00", "-15m", "1799333139627")) {
      addParser(
          input ->
              new ApiRequest(Map.of("time", new String(input, StandardCharsets.UTF_8)), input, null)
                  .parseTime("time", Instant.ofEpochMilli(1_800_000_000_000L), Instant.EPOCH),
          () -> time.getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  public boolean isRefusal(Exception error) {
    return error instanceof ApiException api && api.getStatusCode() == ApiException.BAD_REQUEST;
  }
}
