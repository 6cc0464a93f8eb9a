package io.fenceline.ingest.keys;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.KeySetVersion;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The spelling check of one commit, repeated when another writer adds keys first. Not thread-safe.
 */
public final class CheckedKeys {
  private static final int MAX_COMMIT_COUNT = 100;

  /**
   * @param version null if no concurrent commit can change the outcome
   * @param incrementalCheck compares only the keys that were stored since, if that suffices
   */
  record Outcome(
      @Nullable String error,
      @Nullable KeySetVersion version,
      @Nullable Supplier<Outcome> incrementalCheck) {
    static final Outcome NO_NEW_KEYS = new Outcome(null, null);

    Outcome(@Nullable String error, @Nullable KeySetVersion version) {
      this(error, version, null);
    }
  }

  private final Supplier<Outcome> check;
  private Outcome outcome;

  CheckedKeys(Supplier<Outcome> check) {
    this.check = check;
    outcome = check.get();
  }

  public static CheckedKeys createEmpty() {
    return new CheckedKeys(() -> Outcome.NO_NEW_KEYS);
  }

  /** Returns why the keys must be refused. */
  public Optional<String> findError() {
    return Optional.ofNullable(outcome.error());
  }

  public CheckedKeys requireValid() {
    if (outcome.error() != null) {
      throw new FencelineException(ErrorCode.INVALID_INPUT, outcome.error());
    }
    return this;
  }

  public <R> R commitRows(Function<@Nullable KeySetVersion, R> commit) {
    for (int commitCount = 0; commitCount < MAX_COMMIT_COUNT; commitCount++) {
      requireValid();
      KeySetVersion version = outcome.version();
      try {
        return commit.apply(version);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT || version == null) {
          throw e;
        }
        outcome = Objects.requireNonNullElse(outcome.incrementalCheck(), check).get();
        if (version.equals(outcome.version())) {
          throw e;
        }
      }
    }
    throw new FencelineException(
        ErrorCode.OVERLOADED,
        "Other writers added keys before each of %d commits; send the rows again"
            .formatted(MAX_COMMIT_COUNT));
  }
}
