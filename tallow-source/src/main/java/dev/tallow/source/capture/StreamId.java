package dev.tallow.source.capture;

/** One WAL stream of a server. */
record StreamId(String server, String stream) {
  @Override
  public String toString() {
    return stream + " of " + server;
  }
}
