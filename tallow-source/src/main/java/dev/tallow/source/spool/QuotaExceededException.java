package dev.tallow.source.spool;

import java.io.IOException;

/** A rewritten part does not fit beside its inputs. Rewriting the queue never evicts. */
final class QuotaExceededException extends IOException {
  private static final long serialVersionUID = 1L;
}
