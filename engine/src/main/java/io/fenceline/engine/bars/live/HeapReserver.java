package io.fenceline.engine.bars.live;

/** Reserves the heap of an aggregator's revisions before they are stored. Thread-safe. */
@FunctionalInterface
public interface HeapReserver {
  HeapReserver UNLIMITED = _ -> true;

  /**
   * Reserves {@code change} bytes, or releases them if it is negative, which always succeeds. A
   * refusal returns false if the aggregator's readers can do without the revisions, and otherwise
   * throws.
   */
  boolean tryAddBytes(long change);
}
