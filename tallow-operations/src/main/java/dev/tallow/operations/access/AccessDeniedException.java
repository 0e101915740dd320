package dev.tallow.operations.access;

/** The actor is authenticated, but its token does not permit the request. */
public final class AccessDeniedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public AccessDeniedException(String message) {
    super(message);
  }
}
