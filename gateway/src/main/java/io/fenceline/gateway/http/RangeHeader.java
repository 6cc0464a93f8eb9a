package io.fenceline.gateway.http;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes in [start, end) that a request asks for. It is unsatisfiable if that is empty. */
record RangeHeader(long start, long end) {
  private static final Pattern SINGLE_RANGE =
      Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,18})?|-(\\d{1,18}))", Pattern.CASE_INSENSITIVE);

  /** Ignores a header that is invalid or has several ranges, as RFC 9110 allows. */
  static Optional<RangeHeader> parse(@Nullable String header, long byteCount) {
    Matcher match = SINGLE_RANGE.matcher(header == null ? "" : header.strip());
    if (!match.matches()) {
      return Optional.empty();
    }
    if (match.group(3) != null) {
      return Optional.of(
          new RangeHeader(Math.max(0, byteCount - Long.parseLong(match.group(3))), byteCount));
    }
    long first = Long.parseLong(match.group(1));
    long last = match.group(2) == null ? Long.MAX_VALUE - 1 : Long.parseLong(match.group(2));
    return last < first
        ? Optional.empty()
        : Optional.of(new RangeHeader(first, Math.min(last + 1, byteCount)));
  }
}
