package dev.tallow.plugin;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.DoNotRetryIOException;

/**
 * The fields of a site's record that the plugin obeys. They restrict a namespace in addition to its
 * applier's fence, also while the kill switch is set.
 *
 * @param primarySite {@code source} or {@code remote}; empty for {@link Kind#NONE}
 */
public record NamespaceRole(Kind kind, long term, String primarySite) {
  public static final NamespaceRole NONE = new NamespaceRole(Kind.NONE, 0, "");

  private static final int SEQUENCE_ID_BITS = 44;
  private static final Pattern FORMAT =
      Pattern.compile("1:(PRIMARY|FENCED|STANDBY):(\\d{1,6}):(SOURCE|REMOTE):.*");

  /** Who may change the namespace. */
  public enum Kind {
    /**
     * The site has no record. The source takes clients' writes; the remote site obeys its fence.
     */
    NONE,
    PRIMARY,
    /** Nobody writes. A region still logs what its recovery from a crash uncovers. */
    FENCED,
    /** Only the applier writes, and nothing is logged. */
    STANDBY
  }

  /** An empty {@code recordText} is {@link #NONE}. */
  public static NamespaceRole parse(String recordText) throws DoNotRetryIOException {
    if (recordText.isEmpty()) {
      return NONE;
    }
    Matcher matcher = FORMAT.matcher(recordText);
    if (!matcher.matches()) {
      throw new DoNotRetryIOException(
          "this release of Tallow cannot read the site record '%s'".formatted(recordText));
    }
    return new NamespaceRole(
        Kind.valueOf(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        matcher.group(3).toLowerCase(Locale.ROOT));
  }

  /** Whether {@code recordText} is a record of the tenant id {@code namespace@incarnation}. */
  public static boolean hasTenantId(String recordText, String namespace, long incarnation) {
    Matcher matcher = FORMAT.matcher(recordText);
    return matcher.matches()
        && recordText.startsWith(":" + namespace + "@" + incarnation + ":", matcher.end(3));
  }

  /** Returns the id above which a region must open. */
  public long getSequenceIdFloor() {
    return kind == Kind.PRIMARY ? term << SEQUENCE_ID_BITS : 0;
  }

  public boolean admitsClients() {
    return kind == Kind.NONE || kind == Kind.PRIMARY;
  }

  /** Whether a region that opened with {@code opening} behaves as this role requires. */
  public boolean matchesOpening(NamespaceRole opening) {
    return kind == opening.kind && getSequenceIdFloor() == opening.getSequenceIdFloor();
  }

  /**
   * As {@link #matchesOpening}, but a standby's region may stay fenced until an applier needs it.
   * That takes one reopening out of a switchover's downtime. The first record of a primary changes
   * nothing.
   */
  public boolean toleratesOpening(NamespaceRole opening) {
    return matchesOpening(opening)
        || (kind == Kind.STANDBY && opening.kind == Kind.FENCED)
        || (kind == Kind.PRIMARY && term == 0 && opening.kind == Kind.NONE);
  }

  /** Throws unless the current RPC may change {@code namespace}. */
  public void checkCaller(String namespace, boolean isRemoteSite) throws DoNotRetryIOException {
    if (RemoteRegion.isApplierCall()) {
      if (kind != Kind.STANDBY && !(kind == Kind.NONE && isRemoteSite)) {
        throw new DoNotRetryIOException(
            "appliers are fenced off namespace %s, whose role is %s".formatted(namespace, kind));
      }
    } else if (!admitsClients()) {
      throw new DoNotRetryIOException(
          "namespace %s is read-only at this site, where its role is %s; %s the %s site"
              .formatted(
                  namespace,
                  kind.name().toLowerCase(Locale.ROOT),
                  isPrimarySite(isRemoteSite) ? "its primary is moving to" : "its primary is",
                  isRemoteSite ? "source" : "remote"));
    }
  }

  /** True during a switchover's drain too. */
  public boolean isPrimarySite(boolean isRemoteSite) {
    return primarySite.equals(isRemoteSite ? "remote" : "source");
  }
}
