package dev.tallow.common.model;

/** Why a range of a tenant's log is missing. */
public record Gap(Cause cause, String message) {

  /** The kinds of loss. */
  public enum Cause {
    /** Retained log reached a cap. */
    CAP_BREACH,
    /** Capture could not account for a WAL or a change. */
    CAPTURE_LOSS,
    /** An operator asked for a re-baseline. */
    OPERATOR,
    /** An operator removed the tenant from protection. */
    TENANT_REMOVED,
    /** The repository lacks log that the source had released. */
    REPOSITORY_LOSS,
    /** An object is missing or fails its checksum. */
    CORRUPTION,
    /** The tenant ran on its promoted copy, whose log is not captured. */
    PROMOTION,
    /** A failback replaced the source's tables. */
    FAILBACK
  }
}
