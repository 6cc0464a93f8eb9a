package io.fenceline.client.users;

import io.fenceline.core.Records;
import org.jspecify.annotations.Nullable;

/**
 * A user's limits. In a request, null keeps the current value, or the default for a new user.
 *
 * @param maxActiveRuns running runs of any mode, in the whole cluster
 * @param maxLiveStreams running live runs, in the whole cluster
 * @param maxRequestsPerSecond on each gateway
 * @param maxConcurrentRequests on each gateway, including subscriptions
 * @param maxStoredBytes for one copy of the user's datasets and results; by default unlimited
 * @param maxQueueSeconds the time that the user's waiting runs may need, beyond which a submission
 *     is delayed
 */
public record Quota(
    @Nullable Integer maxActiveRuns,
    @Nullable Integer maxLiveStreams,
    @Nullable Integer maxRequestsPerSecond,
    @Nullable Integer maxConcurrentRequests,
    @Nullable Long maxStoredBytes,
    @Nullable Integer maxQueueSeconds) {
  /** No limits, as the built-in admin has. In a request: no change. */
  public static final Quota UNSET = Records.createRecord(Quota.class);

  public Quota withMaxActiveRuns(@Nullable Integer value) {
    return Records.replaceComponent(this, "maxActiveRuns", value);
  }

  public Quota withMaxLiveStreams(@Nullable Integer value) {
    return Records.replaceComponent(this, "maxLiveStreams", value);
  }

  public Quota withMaxRequestsPerSecond(@Nullable Integer value) {
    return Records.replaceComponent(this, "maxRequestsPerSecond", value);
  }

  public Quota withMaxConcurrentRequests(@Nullable Integer value) {
    return Records.replaceComponent(this, "maxConcurrentRequests", value);
  }

  public Quota withMaxStoredBytes(@Nullable Long value) {
    return Records.replaceComponent(this, "maxStoredBytes", value);
  }

  public Quota withMaxQueueSeconds(@Nullable Integer value) {
    return Records.replaceComponent(this, "maxQueueSeconds", value);
  }
}
