package io.fenceline.store.tier;

import io.fenceline.protocol.tier.OwnerState;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The bucket's record of a group's owner token; see docs/formats/object-store.md.
 *
 * @param replicatedToken the last token that every voter had, which no forced recovery loses
 */
record OwnerMarker(long token, long replicatedToken, int recoveryCount) {
  private static final Pattern CONTENT =
      Pattern.compile("((\\d{1,19}) (\\d{1,19}) (\\d{1,9})\n)\\1");

  /** Returns nothing if {@code text} is corrupt. */
  static Optional<OwnerMarker> parseText(String text) {
    Matcher fields = CONTENT.matcher(text);
    return fields.matches()
        ? Optional.of(
            new OwnerMarker(
                Long.parseUnsignedLong(fields.group(2)),
                Long.parseUnsignedLong(fields.group(3)),
                Integer.parseInt(fields.group(4))))
        : Optional.empty();
  }

  String formatText() {
    return (token + " " + replicatedToken + " " + recoveryCount + "\n").repeat(2);
  }

  /** Returns whether the group with {@code state} has written this marker. */
  boolean belongsTo(OwnerState state) {
    if (recoveryCount < state.recoveryCount()) {
      return replicatedToken == state.token() || replicatedToken <= state.previousToken();
    }
    // A copy of the bucket can have an earlier marker.
    return token == state.token()
        || token == state.previousToken()
        || (state.firstToken() <= token && token < state.previousToken());
  }
}
