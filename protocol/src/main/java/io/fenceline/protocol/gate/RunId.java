package io.fenceline.protocol.gate;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.util.regex.Pattern;

/** A run's id, such as {@code r3-5f0c9a41d27be6803c11}: its gate shard and 80 bits of a hash. */
public record RunId(@JsonValue String text) implements Comparable<RunId> {
  private static final int DIGIT_COUNT = 20;
  private static final Pattern FORMAT =
      Pattern.compile("r[0-9]{1,4}-[0-9a-f]{" + DIGIT_COUNT + "}");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public RunId {}

  /** Parses a user's text. A malformed id names no run, so it fails with {@code NOT_FOUND}. */
  public static RunId parse(String text) {
    if (!FORMAT.matcher(text).matches()) {
      throw new RunId(text).createNotFoundException();
    }
    return new RunId(text);
  }

  /** Returns the same id for every repeat of a submission. */
  public static RunId derive(
      GroupId groupId, ContentHash flowId, String owner, String idempotencyKey) {
    ContentHash hash = ContentHash.of(String.join("\n", flowId.toString(), owner, idempotencyKey));
    return new RunId(
        "r" + groupId.getShardIndex() + "-" + hash.toString().substring(0, DIGIT_COUNT));
  }

  public GroupId getGroupId() {
    return GroupId.ofGateShard(Integer.parseInt(text, 1, text.indexOf('-'), 10));
  }

  public FencelineException createNotFoundException() {
    return new FencelineException(ErrorCode.NOT_FOUND, "Run '%s' does not exist".formatted(text));
  }

  @Override
  public int compareTo(RunId other) {
    return text.compareTo(other.text);
  }

  @Override
  public String toString() {
    return text;
  }
}
