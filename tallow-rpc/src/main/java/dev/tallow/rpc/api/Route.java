package dev.tallow.rpc.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One operation of the HTTP API. A GET changes nothing; everything else is a POST.
 *
 * @param path its segments of the form {@code {name}} are parameters
 * @param queryParameters any other query parameter is refused, so a misspelt {@code dry_run} has no
 *     effect
 * @param hasBody whether the handler parses the body; otherwise any field in it is refused
 */
public record Route(
    String method,
    String path,
    Set<String> queryParameters,
    boolean hasBody,
    Access access,
    Handler handler) {
  /** Who may call a route. Only operators and tenants ever make changes. */
  public enum Access {
    /** Anyone, without a token. */
    PUBLIC,
    /**
     * Also a tenant, whose {@code tenant} parameter is forced to its id. The handler checks any
     * other reference to a tenant.
     */
    TENANT,
    VIEWER,
    /** Operators, also with the source form of their token. */
    SOURCE_OPERATOR,
    OPERATOR
  }

  /**
   * Returns the response, which is sent as JSON unless it is a {@link Content}. A handler that
   * waits returns a {@link java.util.concurrent.CompletableFuture} of the response, and frees its
   * thread.
   */
  @FunctionalInterface
  public interface Handler {
    Object handle(ApiRequest request) throws IOException, InterruptedException;
  }

  public static Route ofGet(String path, Handler handler, String... queryParameters) {
    return new Route("GET", path, Set.of(queryParameters), false, Access.VIEWER, handler);
  }

  public static Route ofPost(String path, Handler handler, String... queryParameters) {
    return new Route("POST", path, Set.of(queryParameters), false, Access.OPERATOR, handler);
  }

  public Route withAccess(Access newAccess) {
    return new Route(method, path, queryParameters, hasBody, newAccess, handler);
  }

  public Route withBody() {
    return new Route(method, path, queryParameters, true, access, handler);
  }

  boolean isChange() {
    return !method.equals("GET");
  }

  /** Returns the path parameters if the decoded {@code segments} match this route. */
  Optional<Map<String, String>> matchPath(List<String> segments) {
    String[] expected = path.split("/", -1);
    if (expected.length != segments.size()) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int i = 0; i < expected.length; i++) {
      if (expected[i].startsWith("{")) {
        parameters.put(expected[i].substring(1, expected[i].length() - 1), segments.get(i));
      } else if (!expected[i].equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}
