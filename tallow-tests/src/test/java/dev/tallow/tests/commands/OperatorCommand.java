package dev.tallow.tests.commands;

import dev.tallow.common.primary.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * One command of an operator, for one tenant.
 *
 * @param site the site that is to become primary, or at which the namespace is dropped
 * @param isInterrupted whether the operator kills the command after {@code timeout}, which the
 *     command then does not get as an option
 */
public record OperatorCommand(
    Kind kind,
    Site site,
    boolean keepsCopy,
    Duration timeout,
    boolean isInterrupted,
    boolean isDryRun) {
  static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  /** The commands, each with its relative frequency. */
  public enum Kind {
    SWITCHOVER(10),
    PROMOTE(10),
    PROMOTE_OFFLINE(3),
    REJOIN(10),
    FAILBACK(6),
    HOLD(2),
    RELEASE(1),
    PAUSE(2),
    RESUME(1),
    REMOVE(1),
    ERASE(1),
    DROP(1);

    private final int weight;

    Kind(int weight) {
      this.weight = weight;
    }

    boolean changesPrimary() {
      return List.of(SWITCHOVER, PROMOTE, PROMOTE_OFFLINE, FAILBACK).contains(this);
    }

    boolean hasDryRun() {
      return !List.of(HOLD, RELEASE, DROP).contains(this);
    }

    /** Whether the command has the option {@code --timeout}, and goes on without its process. */
    public boolean hasTimeout() {
      return List.of(SWITCHOVER, PROMOTE, REJOIN, FAILBACK).contains(this);
    }
  }

  static OperatorCommand create(Kind kind, Site site) {
    return new OperatorCommand(kind, site, false, LONG_TIMEOUT, false, false);
  }

  /**
   * Three of four commands with a target name the site that is not {@code primary}, and most
   * commands that would do nothing are drawn again.
   */
  static OperatorCommand draw(Random random, Site primary, boolean followsPromotion) {
    List<Kind> idleKinds = new ArrayList<>();
    if (primary == Site.SOURCE) {
      idleKinds.addAll(List.of(Kind.PROMOTE_OFFLINE, Kind.FAILBACK));
    }
    idleKinds.add(followsPromotion ? Kind.SWITCHOVER : Kind.REJOIN);
    Kind kind = drawKind(random);
    while (idleKinds.contains(kind) && random.nextInt(5) > 0) {
      kind = drawKind(random);
    }
    Site site =
        switch (kind) {
          case PROMOTE_OFFLINE, FAILBACK -> Site.SOURCE;
          case DROP -> primary;
          default -> random.nextInt(4) == 0 ? primary : primary.getOther();
        };
    boolean isPromotion = kind == Kind.PROMOTE || kind == Kind.PROMOTE_OFFLINE;
    boolean isShort = kind.hasTimeout() && random.nextInt(5) < 2;
    return new OperatorCommand(
        kind,
        site,
        isPromotion && random.nextInt(3) == 0,
        isShort ? Duration.ofSeconds(1 + random.nextInt(1 + random.nextInt(12))) : LONG_TIMEOUT,
        isShort && random.nextBoolean(),
        false);
  }

  private static Kind drawKind(Random random) {
    List<Kind> kinds = List.of(Kind.values());
    int offset = random.nextInt(kinds.stream().mapToInt(kind -> kind.weight).sum());
    for (Kind kind : kinds) {
      offset -= kind.weight;
      if (offset < 0) {
        return kind;
      }
    }
    throw new AssertionError("offset exceeds the sum of the weights");
  }

  OperatorCommand withKeptCopy() {
    return new OperatorCommand(kind, site, true, timeout, isInterrupted, isDryRun);
  }

  OperatorCommand withTimeout(Duration newTimeout) {
    return new OperatorCommand(kind, site, keepsCopy, newTimeout, false, isDryRun);
  }

  OperatorCommand toDryRun() {
    return new OperatorCommand(kind, site, keepsCopy, LONG_TIMEOUT, false, true);
  }

  @Override
  public String toString() {
    return kind
        + (kind.changesPrimary() || kind == Kind.DROP ? " " + site : "")
        + (keepsCopy ? " keep-copy" : "")
        + (isDryRun ? " dry-run" : "")
        + (kind.hasTimeout() && !isDryRun
            ? (isInterrupted ? " interrupt=" : " timeout=") + timeout.toSeconds()
            : "");
  }
}
