package dev.tallow.rpc.api;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.UnknownJobException;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Failures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.access.AccessDeniedException;
import dev.tallow.operations.access.Actor;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a table of routes. Every request passes through {@link #dispatch}. Each authenticated
 * route has its own executor, so requests that block in one handler delay no other route.
 */
public final class ApiServer implements Closeable {
  static final String HEALTH_PATH = "/v1/health";

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int THREAD_COUNT = 128;
  private static final int MAX_BODY_BYTES = 64 * 1024;

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // A client that never finishes its request must not hold a thread. The unit is seconds.
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
  }

  private final HttpServer server;
  private final AccessControl access;
  private final ResponseWriter responses;
  private final List<Route> routes = new ArrayList<>();
  private final Map<Route, Executor> routeExecutors = new HashMap<>();

  private volatile @Nullable String healthFailure;
  private volatile BooleanSupplier slowCheck = () -> false;

  /** Starts serving on {@code api.listen}. */
  public ApiServer(
      Settings settings, List<Route> siteRoutes, AccessControl access, TaskRunner tasks)
      throws IOException {
    this.access = access;
    this.responses = new ResponseWriter(tasks.newExecutor("api-response", THREAD_COUNT));
    routes.add(Route.ofGet(HEALTH_PATH, request -> checkHealth()).withAccess(Route.Access.PUBLIC));
    routes.addAll(access.listRoutes());
    routes.addAll(siteRoutes);
    routes.forEach(
        route -> routeExecutors.put(route, tasks.newExecutor("api-route", THREAD_COUNT)));
    server = createServer(settings, tasks);
    server.setExecutor(tasks.newExecutor("api", THREAD_COUNT));
    server.createContext("/", this::respond);
    server.start();
  }

  private static HttpServer createServer(Settings settings, TaskRunner tasks) throws IOException {
    String address = settings.get(ApiSettings.LISTEN);
    InetSocketAddress socket;
    try {
      HostAndPort listen = HostAndPort.fromString(address);
      socket = new InetSocketAddress(listen.getHost(), listen.getPort());
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new ConfigException("api.listen is '" + address + "'; expected host:port");
    }
    try {
      if (settings.find(ApiSettings.TLS_CERTIFICATE).isEmpty()) {
        ApiTls.checkPlaintext(settings, ApiSettings.LISTEN.key(), socket.getHostString());
        return HttpServer.create(socket, 0);
      }
      HttpsConfigurator configurator = ApiTls.loadConfigurator(settings, tasks);
      HttpsServer secureServer = HttpsServer.create(socket, 0);
      secureServer.setHttpsConfigurator(configurator);
      return secureServer;
    } catch (IOException e) {
      throw new IOException("cannot listen on api.listen " + address + ": " + e.getMessage(), e);
    }
  }

  /** Fails the health check, so that clients use other processes, until {@code cause} is null. */
  public void setHealthFailure(@Nullable String cause) {
    healthFailure = cause;
  }

  /** While {@code isSlow} holds, the health check tells clients to prefer other processes. */
  void setSlowCheck(BooleanSupplier isSlow) {
    slowCheck = isSlow;
  }

  private Object checkHealth() {
    String cause = healthFailure;
    if (cause != null) {
      throw new ApiException(ApiException.UNAVAILABLE, cause);
    }
    return slowCheck.getAsBoolean()
        ? Map.of("ok", true, "format", DocumentFormat.VERSION, "slow", true)
        : Map.of("ok", true, "format", DocumentFormat.VERSION);
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  private void respond(HttpExchange exchange) {

    IoFutures.call(() -> dispatch(exchange), Runnable::run)
        .thenCompose(response -> response)
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                sendResponse(exchange, 200, response);
              } else {
                sendFailure(exchange, IoFutures.unwrap(failure));
              }
            },
            server.getExecutor());
  }

  private void sendFailure(HttpExchange exchange, Throwable failure) {
    int statusCode = getStatusCode(failure);
    if (statusCode >= 500) {
      LOG.warn("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), failure);
    }
    boolean isExplained = statusCode < 500 || failure instanceof ApiException;
    sendResponse(
        exchange,
        statusCode,
        new ApiException.Body(
            isExplained
                ? String.valueOf(failure.getMessage())
                : Failures.describeFailureWithClass(failure)));
  }

  private void sendResponse(HttpExchange exchange, int statusCode, Object response) {
    try (exchange) {
      Content content =
          response instanceof Content given
              ? given
              : new Content("application/json", ApiJson.MAPPER.writeValueAsString(response));
      byte[] body = content.text().getBytes(StandardCharsets.UTF_8);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", content.type());
      headers.set(
          "Content-Security-Policy",
          "default-src 'self'; form-action 'none'; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      if (statusCode == ApiException.UNAUTHENTICATED) {
        headers.set("WWW-Authenticate", "Bearer");
      }
      if (!responses.trySend(exchange, statusCode, body)) {
        sendResponse(
            exchange,
            ApiException.UNAVAILABLE,
            new ApiException.Body(
                "this process is sending too many large responses; repeat the request"));
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("cannot send the response to {}: {}", exchange.getRequestURI(), e.toString());
    }
  }

  private static int getStatusCode(Throwable failure) {
    if (failure instanceof ApiException api) {
      return api.getStatusCode();
    }
    if (failure instanceof ConfigException) {
      return ApiException.BAD_REQUEST;
    }
    if (failure instanceof AccessDeniedException) {
      return ApiException.FORBIDDEN;
    }
    if (failure instanceof UnknownJobException) {
      return ApiException.NOT_FOUND;
    }
    if (failure instanceof RefusedException) {
      return ApiException.REFUSED;
    }
    return failure instanceof RuntimeException ? 500 : ApiException.UNAVAILABLE;
  }

  private CompletableFuture<Object> dispatch(HttpExchange exchange) {
    URI uri = exchange.getRequestURI();
    List<String> segments =
        Splitter.on('/').splitToStream(uri.getRawPath()).map(ApiServer::decode).toList();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(segments).orElse(null);
      if (parameters != null && route.method().equals(exchange.getRequestMethod())) {
        parameters.putAll(parseQuery(route, uri.getRawQuery()));
        return route.access() == Route.Access.PUBLIC
            ? callHandler(route, new ApiRequest(parameters, new byte[0], null))
            : handleAuthenticated(exchange, route, parameters);
      }
    }
    throw new ApiException(
        ApiException.NOT_FOUND,
        "this process has no route "
            + exchange.getRequestMethod()
            + " "
            + uri.getPath()
            + "; see docs/api.md");
  }

  private CompletableFuture<Object> handleAuthenticated(
      HttpExchange exchange, Route route, Map<String, String> parameters) {
    AccessControl.Credential credential;
    try {
      credential = access.authenticate(exchange.getRequestHeaders().getFirst("Authorization"));
    } catch (IOException | RuntimeException e) {
      return hideFailure(e, "the site cannot read its tokens");
    }
    CompletableFuture<Object> response =
        IoFutures.call(() -> handleRequest(exchange, route, parameters, credential), Runnable::run)
            .thenCompose(result -> result);
    if (credential.actor().role() == Actor.Role.VIEWER) {
      return response.thenApply(ViewerResponses::restrictResponse);
    }
    return credential.actor().tenant() == null
        ? response
        : response.exceptionallyCompose(
            failure -> hideFailure(IoFutures.unwrap(failure), "the site cannot answer now"));
  }

  /** The cause can name hosts and paths, which neither a tenant nor a stranger may learn. */
  private static CompletableFuture<Object> hideFailure(Throwable failure, String message) {
    int statusCode = getStatusCode(failure);
    if (statusCode < 500) {
      return CompletableFuture.failedFuture(failure);
    }
    ApiException hidden =
        new ApiException(statusCode, message + "; try again, or ask the operator");
    hidden.addSuppressed(failure);
    return CompletableFuture.failedFuture(hidden);
  }

  private CompletableFuture<Object> handleRequest(
      HttpExchange exchange,
      Route route,
      Map<String, String> parameters,
      AccessControl.Credential credential)
      throws IOException {
    Actor actor = credential.actor();
    String address = exchange.getRemoteAddress().getAddress().getHostAddress();
    String requestLine = route.method() + " " + exchange.getRequestURI();
    try {
      AccessControl.authorize(credential, route, parameters);
    } catch (AccessDeniedException e) {
      access.recordDenial(actor, address, requestLine);
      throw e;
    }
    byte[] body = route.isChange() ? readBody(exchange) : new byte[0];
    ApiRequest request = new ApiRequest(parameters, body, credential);
    Callable<CompletableFuture<Object>> call =
        () -> {
          if (!route.isChange() || request.isSet("dry_run")) {
            return callHandler(route, request);
          }
          String auditEntry = access.recordRequest(actor, address, requestLine, body);
          return callHandler(route, request)
              .whenComplete(
                  (response, failure) ->
                      access.recordOutcome(
                          auditEntry,
                          failure == null ? 200 : getStatusCode(IoFutures.unwrap(failure))));
        };
    return IoFutures.call(call, Objects.requireNonNull(routeExecutors.get(route)))
        .thenCompose(response -> response);
  }

  private static CompletableFuture<Object> callHandler(Route route, ApiRequest request) {
    try {
      if (!route.hasBody()) {
        request.requireEmptyBody();
      }
      Object response = route.handler().handle(request);
      return response instanceof CompletableFuture<?> pending
          ? pending.thenApply(result -> result)
          : CompletableFuture.completedFuture(response);
    } catch (IOException | InterruptedException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static byte[] readBody(HttpExchange exchange) throws IOException {
    // A page on another origin cannot send this content type without a preflight request.
    String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
    if (contentType == null
        || !contentType.toLowerCase(Locale.ROOT).startsWith("application/json")) {
      throw new ApiException(415, "a POST needs the header Content-Type: application/json");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new ApiException(413, "the request body exceeds " + MAX_BODY_BYTES + " bytes");
    }

    return body;
  }

  private static Map<String, String> parseQuery(Route route, @Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(query == null ? "" : query)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      if (!route.queryParameters().contains(name)) {
        throw new ApiException(
            ApiException.BAD_REQUEST,
            "unknown query parameter "
                + name
                + "; expected any of "
                + new TreeSet<>(route.queryParameters()));
      }
      if (parameters.put(name, parts.length == 1 ? "true" : decode(parts[1])) != null) {
        throw new ApiException(
            ApiException.BAD_REQUEST, "query parameter " + name + " is given more than once");
      }
    }
    return parameters;
  }

  private static String decode(String text) {
    return URLDecoder.decode(text, StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
