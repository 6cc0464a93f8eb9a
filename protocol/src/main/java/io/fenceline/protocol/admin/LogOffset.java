package io.fenceline.protocol.admin;

/** A position between two commands of a group's log: before the entry's {@code commandIndex}. */
public record LogOffset(long entryIndex, int commandIndex) {}
