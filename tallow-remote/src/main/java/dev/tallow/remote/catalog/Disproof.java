package dev.tallow.remote.catalog;

/**
 * Evidence that a chain restores wrong content. It ends that chain at {@code provenTo}, and every
 * older one too, because they share its log.
 *
 * @param anchorCut the cut of the disproved chain's anchor
 * @param provenTo the last cut that the evidence does not concern
 * @param time when the evidence was found
 */
public record Disproof(long anchorCut, long provenTo, long time, String cause) {

  boolean endsChainOf(Backup anchor) {
    return anchor.cut() != null && anchor.cut() <= anchorCut;
  }
}
