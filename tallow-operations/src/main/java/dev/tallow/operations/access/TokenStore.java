package dev.tallow.operations.access;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One site's issued tokens, as hashes in a commit log. A revocation takes effect within 1 s. */
public final class TokenStore {
  private static final Pattern NAME_FORMAT = Pattern.compile("[A-Za-z0-9][\\w.@-]{0,63}");
  private static final Pattern HASH_FORMAT = Pattern.compile("[0-9a-f]{64}");

  private final InstantSource clock;
  private final CommitLog<State, Token> log;
  private final RevocationRecord revocations;
  private final CachedValue<State> state;

  /** An issued token. As a change, it replaces the token of the same name. */
  public record Token(Actor actor, String hash, long created, @Nullable Long revoked) {
    Token revokeAt(long time) {
      return revoked == null ? new Token(actor, hash, created, time) : this;
    }
  }

  /** The tokens by name, revoked ones included. */
  public record State(Map<String, Token> tokens) {}

  public TokenStore(Storage storage, RevocationRecord revocations, InstantSource clock) {
    this.revocations = revocations;
    this.clock = clock;
    this.log = storage.logs().open("access/tokens", new Machine());
    this.state = new CachedValue<>(clock, Duration.ofSeconds(1), this::loadState);
  }

  /** A token that an older copy of the log has as valid is revoked if the record names it. */
  private State loadState() throws IOException {
    Map<String, Token> tokens = new TreeMap<>(log.refresh().state().tokens());
    for (String name : revocations.listNames()) {
      tokens.computeIfPresent(name, (key, token) -> token.revokeAt(clock.millis()));
    }
    return new State(tokens);
  }

  /** Adds the log's revocations to the record, and the record's to the log. */
  public void reconcileRevocations() throws IOException {
    Set<String> recorded = revocations.listNames();
    for (Token token : log.refresh().state().tokens().values()) {
      if ((token.revoked() != null) != recorded.contains(token.actor().name())) {
        revokeToken(token.actor().name());
      }
    }
  }

  /** Returns the actor of the token with {@code hash}, unless it is unknown or revoked. */
  public Optional<Actor> findActor(String hash) throws IOException {
    return state.get().tokens().values().stream()
        .filter(token -> token.revoked() == null && token.hash().equals(hash))
        .map(Token::actor)
        .findAny();
  }

  public List<Token> listTokens() throws IOException {
    return List.copyOf(new TreeMap<>(state.refresh().tokens()).values());
  }

  public Token addToken(Actor actor, String hash) throws IOException {
    String name = actor.name();
    if (!NAME_FORMAT.matcher(name).matches() || name.equals(Actor.INSTALLATION)) {
      throw new ConfigException(
          "token name '%s' is invalid; expected up to 64 letters, digits and _.@-, other than '%s'"
              .formatted(name, Actor.INSTALLATION));
    }
    if ((actor.role() == Actor.Role.TENANT) != (actor.tenant() != null)) {
      throw new ConfigException(
          "token " + name + " must name a tenant if and only if its role is tenant");
    }
    if (!HASH_FORMAT.matcher(hash).matches()) {
      throw new ConfigException("the hash of token " + name + " must be 64 hexadecimal digits");
    }
    Token token = new Token(actor, hash, clock.millis(), null);
    boolean wasRevoked = revocations.listNames().contains(name);
    log.commit(
        current -> {
          if (wasRevoked || current.tokens().containsKey(name)) {
            throw new RefusedException(
                "token name " + name + " is in use or was revoked; choose another name");
          }
          return List.of(token);
        });
    state.refresh();
    return token;
  }

  /** Revokes a token; returns empty if there is none of that name. Repeating it changes nothing. */
  public Optional<Token> revokeToken(String name) throws IOException {
    if (!log.refresh().state().tokens().containsKey(name)) {
      return Optional.empty();
    }
    revocations.addName(name);
    long now = clock.millis();
    log.commit(
        current ->
            Stream.ofNullable(current.tokens().get(name))
                .filter(token -> token.revoked() == null)
                .map(token -> token.revokeAt(now))
                .toList());
    return Optional.ofNullable(state.refresh().tokens().get(name));
  }

  private static final class Machine implements CommitLog.StateMachine<State, Token> {
    @Override
    public Class<State> getStateType() {
      return State.class;
    }

    @Override
    public Class<Token> getChangeType() {
      return Token.class;
    }

    @Override
    public State getInitialState() {
      return new State(Map.of());
    }

    @Override
    public boolean isNewestCommitCopied() {
      return true;
    }

    @Override
    public State apply(State state, Token token) {
      Map<String, Token> tokens = new TreeMap<>(state.tokens());
      tokens.put(token.actor().name(), token);
      return new State(tokens);
    }
  }
}
