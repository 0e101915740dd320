package dev.tallow.remote.catalog;

/** The cuts in {@code [from, to]} are restorable. */
public record Window(long from, long to) {}
