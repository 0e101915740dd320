package dev.tallow.rpc.api;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.Storage;
import dev.tallow.operations.access.AccessDeniedException;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.AuditLog;
import dev.tallow.operations.access.RevocationRecord;
import dev.tallow.operations.access.TokenStore;
import dev.tallow.operations.access.Tokens;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, authorizes and audits the requests of one process. */
public final class AccessControl {
  private static final Logger LOG = LoggerFactory.getLogger(AccessControl.class);
  private static final String SCHEME = "Bearer ";
  private static final int MAX_AUDITED_DENIAL_CHARS = 2048;
  private static final int MAX_AUDITED_DENIALS_PER_HOUR = 100;

  private final boolean isRemoteSite;
  private final InstantSource clock;
  private final CachedValue<String> ownToken;
  private final TokenStore tokens;
  private AuditLog audit;
  private final Cache<String, AtomicInteger> denialCounts =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  /** An actor, and whether it presented a token's source form at the remote site. */
  record Credential(Actor actor, boolean readOnly) {}

  private AccessControl(
      Setting<String> tokenFile,
      Supplier<Settings> settings,
      Storage storage,
      TokenStore tokens,
      InstantSource clock) {
    this.isRemoteSite = tokenFile.equals(ApiSettings.TOKEN_FILE);
    this.clock = clock;
    this.ownToken =
        new CachedValue<>(
            clock, Duration.ofSeconds(1), () -> Tokens.readFile(settings.get(), tokenFile));
    this.tokens = tokens;
    this.audit = new AuditLog(storage);
    if (Tokens.isSourceForm(Tokens.readFile(settings.get(), tokenFile)) == isRemoteSite) {
      throw new ConfigException(
          "%s %s holds the other site's token; only the agents' token starts with tallow_source_"
              .formatted(tokenFile.key(), settings.get().get(tokenFile)));
    }
  }

  public static AccessControl ofAgent(
      Supplier<Settings> settings, Storage spool, TokenStore tokens, InstantSource clock) {
    return new AccessControl(ApiSettings.SOURCE_TOKEN_FILE, settings, spool, tokens, clock);
  }

  public static AccessControl ofServer(
      Supplier<Settings> settings, Storage repository, InstantSource clock) {
    return ofServer(
        settings, repository, new TokenStore(repository, RevocationRecord.NONE, clock), clock);
  }

  public static AccessControl ofServer(
      Supplier<Settings> settings, Storage repository, TokenStore tokens, InstantSource clock) {
    return new AccessControl(ApiSettings.TOKEN_FILE, settings, repository, tokens, clock);
  }

  List<Route> listRoutes() {
    return new AccessRoutes(tokens, audit, isRemoteSite ? "remote" : "source", clock).listRoutes();
  }

  /** Replaces the audit log, before the API server starts. */
  public AccessControl withAuditLog(AuditLog auditLog) {
    audit = auditLog;
    return this;
  }

  /** The installation's token needs no storage, so an operator can look while storage fails. */
  Credential authenticate(@Nullable String header) throws IOException {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ApiException(
          ApiException.UNAUTHENTICATED, "the request needs the header Authorization: Bearer TOKEN");
    }
    String token = header.substring(SCHEME.length()).strip();
    String hash = Tokens.computeHash(token);
    Actor actor =
        hash.equals(Tokens.computeHash(ownToken.get()))
            ? new Actor(Actor.INSTALLATION, Actor.Role.OPERATOR, null)
            : tokens.findActor(hash).orElse(null);
    if (actor == null) {
      throw new ApiException(ApiException.UNAUTHENTICATED, "the token is unknown or revoked");
    }
    return isRemoteSite && Tokens.isSourceForm(token)
        ? new Credential(new Actor("source:" + actor.name(), actor.role(), actor.tenant()), true)
        : new Credential(actor, false);
  }

  /** Refuses a route that the credential does not permit, and confines a tenant to itself. */
  static void authorize(Credential credential, Route route, Map<String, String> parameters) {
    Actor actor = credential.actor();
    if (credential.readOnly()
        && route.access() != Route.Access.SOURCE_OPERATOR
        && (route.isChange() || route.access() == Route.Access.OPERATOR)) {
      throw new AccessDeniedException(
          "the source site's token can only read the status and backups of the remote site; set api.token-file to an operator token");
    }
    boolean isPermitted =
        switch (actor.role()) {
          case OPERATOR -> true;
          case VIEWER -> !route.isChange() && route.access() != Route.Access.OPERATOR;
          case TENANT -> route.access() == Route.Access.TENANT;
        };
    if (!isPermitted) {
      throw new AccessDeniedException(
          "token %s has the role %s, which does not permit %s %s"
              .formatted(
                  actor.name(),
                  Ascii.toLowerCase(actor.role().name()),
                  route.method(),
                  route.path()));
    }
    if (actor.tenant() != null) {
      parameters.put("tenant", Actor.requireOwnTenant(actor.tenant(), parameters.get("tenant")));
    }
  }

  /** Records a change before it is executed; if this throws, the change must not be executed. */
  String recordRequest(Actor actor, String address, String request, byte[] body)
      throws IOException {
    return audit.recordRequest(
        newEntry(actor, address, request, new String(body, StandardCharsets.UTF_8), null));
  }

  void recordOutcome(String name, int statusCode) {
    try {
      audit.recordOutcome(name, statusCode);
    } catch (IOException e) {
      LOG.warn("cannot record the status {} of audit entry {}", statusCode, name, e);
    }
  }

  /** Denials are limited per actor, so that a token without privileges cannot fill the storage. */
  void recordDenial(Actor actor, String address, String request) throws IOException {
    AtomicInteger count =
        denialCounts.asMap().computeIfAbsent(actor.name(), name -> new AtomicInteger());
    if (count.incrementAndGet() <= MAX_AUDITED_DENIALS_PER_HOUR) {
      String prefix = Ascii.truncate(request, MAX_AUDITED_DENIAL_CHARS, "...");
      audit.recordRequest(newEntry(actor, address, prefix, "", ApiException.FORBIDDEN));
    }
  }

  private AuditLog.Entry newEntry(
      Actor actor, String address, String request, String body, @Nullable Integer statusCode) {
    return new AuditLog.Entry(clock.millis(), actor, address, request, body, statusCode);
  }
}
