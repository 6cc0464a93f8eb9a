package io.fenceline.store.tier;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code object-store.json}; see docs/object-store.md. It holds no credential.
 *
 * @param url {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX}
 * @param endpoint null for Amazon S3's endpoint in {@code region}
 * @param credentialsFile null to take the credentials from the environment
 * @param moveAfterSeconds the age from which a blob moves
 * @param localPercent the share of a store's space above which its oldest blobs move earlier
 * @param deleteAfterSeconds for how long a dead object stays; null to delete none
 * @param isDeletionRequested tells a requested delay of 7 days from the default that 0.6.0 stored
 */
public record TierSettings(
    int formatVersion,
    String url,
    @Nullable String endpoint,
    String region,
    @Nullable String credentialsFile,
    long moveAfterSeconds,
    int localPercent,
    @Nullable Long deleteAfterSeconds,
    boolean isDeletionRequested) {
  public static final int FORMAT_VERSION = 1;

  private static final Pattern URL =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/\\w[\\w.-]{0,99}){0,8})/?");
  private static final Pattern ENDPOINT =
      Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?");
  private static final long MAX_DELAY_SECONDS =
      Times.MAX_DURATION_DAY_COUNT * Times.DAY / Times.SECOND;
  private static final long RELEASE_0_6_DELETE_AFTER_SECONDS = 7 * Times.DAY / Times.SECOND;
  private static final long DEFAULT_ALERT_SECONDS = 7 * Times.DAY / Times.SECOND;
  private static final int MAX_LOCAL_PERCENT = 70;

  public TierSettings {
    if (formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The object store's settings have format_version=%d; this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    // A URL is not repeated, because it may hold a password.
    checkSetting(
        url != null && URL.matcher(url).matches(), "url", "s3://BUCKET or s3://BUCKET/PREFIX");
    checkSetting(
        endpoint == null || ENDPOINT.matcher(endpoint).matches(),
        "endpoint",
        "https://HOST[:PORT] or http://HOST[:PORT], without credentials");
    checkSetting(
        region != null && region.matches("[\\w-]{1,63}"), "region", "a name such as us-east-1");
    checkSeconds("move_after_seconds", moveAfterSeconds);
    if (deleteAfterSeconds != null) {
      checkSeconds("delete_after_seconds", deleteAfterSeconds);
      if (!isDeletionRequested && deleteAfterSeconds == RELEASE_0_6_DELETE_AFTER_SECONDS) {
        deleteAfterSeconds = null;
      }
    }
    isDeletionRequested = deleteAfterSeconds != null;
    checkSetting(
        localPercent >= 1 && localPercent <= MAX_LOCAL_PERCENT,
        "local_percent=" + localPercent,
        "1 to " + MAX_LOCAL_PERCENT);
  }

  public static TierSettings createDefault(String url) {
    return new TierSettings(
        FORMAT_VERSION,
        url,
        null,
        "us-east-1",
        null,
        7 * Times.DAY / Times.SECOND,
        50,
        null,
        false);
  }

  /** Replaces the settings whose arguments are not null. */
  public TierSettings withServer(
      @Nullable String newEndpoint,
      @Nullable String newRegion,
      @Nullable String newCredentialsFile) {
    return new TierSettings(
        formatVersion,
        url,
        newEndpoint == null ? endpoint : newEndpoint,
        requireNonNullElse(newRegion, region),
        newCredentialsFile == null ? credentialsFile : newCredentialsFile,
        moveAfterSeconds,
        localPercent,
        deleteAfterSeconds,
        isDeletionRequested);
  }

  /** Returns the bucket's name, or {@code BUCKET/PREFIX}. Equal paths name the same objects. */
  public String getPath() {
    return url.substring("s3://".length()).replaceFirst("/$", "");
  }

  /** Returns how long work that is not urgent may wait: {@code limit}, unless blobs move sooner. */
  Duration scaleDelay(Duration limit) {
    return Duration.ofSeconds(Math.min(moveAfterSeconds, limit.toSeconds()));
  }

  /** Compares two times of the bucket's clock. Both are truncated, so equality is not enough. */
  boolean hasDeletionDelayPassed(long startTime, long bucketTime) {
    return deleteAfterSeconds != null && bucketTime - startTime > deleteAfterSeconds * Times.SECOND;
  }

  /** Tells whether the alert of a takeover at {@code startTime} ends, by the bucket's clock. */
  boolean hasOwnerAlertExpired(long startTime, long bucketTime) {
    return bucketTime - startTime
        > requireNonNullElse(deleteAfterSeconds, DEFAULT_ALERT_SECONDS) * Times.SECOND;
  }

  private static void checkSeconds(String name, long seconds) {
    checkSetting(
        seconds >= 1 && seconds <= MAX_DELAY_SECONDS,
        name + "=" + seconds,
        "1 to " + MAX_DELAY_SECONDS);
  }

  private static void checkSetting(boolean isValid, String name, String expected) {
    if (!isValid) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid %s of the object store: expected %s".formatted(name, expected));
    }
  }
}
