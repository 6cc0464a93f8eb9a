package io.fenceline.ingest.mapping;

/** Where the known times of converted rows come from. They are never invented. */
public sealed interface KnownTimeRule {
  /** The catalog stamps a feed batch when it commits; the file's known times are ignored. */
  record Arrival() implements KnownTimeRule {}

  /** The file's column. */
  record Recorded() implements KnownTimeRule {}

  /** One {@code time} for the whole file. */
  record Fixed(long time) implements KnownTimeRule {}

  /** The user's assumption of event time plus {@code delayNanos}. */
  record Delayed(long delayNanos) implements KnownTimeRule {}
}
