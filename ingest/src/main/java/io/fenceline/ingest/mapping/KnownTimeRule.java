package io.fenceline.ingest.mapping;

/** Where the known times of converted rows come from. They are never invented. */
public sealed interface KnownTimeRule {
  /** The catalog stamps a feed batch when it commits; the file's known times are ignored. */
  record Arrival() implements KnownTimeRule {}

  /** The file's column, in which every time must be after {@code frontier}. */
  record Recorded(long frontier) implements KnownTimeRule {}

  /** One {@code time} for the whole file, after {@code frontier}. */
  record Fixed(long time, long frontier) implements KnownTimeRule {}

  /** The user's assumption of event time plus {@code delayNanos}, after {@code frontier}. */
  record Delayed(long delayNanos, long frontier) implements KnownTimeRule {}
}
