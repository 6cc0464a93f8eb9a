package io.fenceline.client.users;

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
  public static final Quota UNSET = new Quota(null, null, null, null);

  /** Creates a quota that does not limit or change the queue time. */
  public Quota(
      @Nullable Integer maxActiveRuns,
      @Nullable Integer maxLiveStreams,
      @Nullable Integer maxRequestsPerSecond,
      @Nullable Integer maxConcurrentRequests,
      @Nullable Long maxStoredBytes) {
    this(
        maxActiveRuns,
        maxLiveStreams,
        maxRequestsPerSecond,
        maxConcurrentRequests,
        maxStoredBytes,
        null);
  }

  /** Creates a quota that does not limit or change the stored bytes or the queue time. */
  public Quota(
      @Nullable Integer maxActiveRuns,
      @Nullable Integer maxLiveStreams,
      @Nullable Integer maxRequestsPerSecond,
      @Nullable Integer maxConcurrentRequests) {
    this(maxActiveRuns, maxLiveStreams, maxRequestsPerSecond, maxConcurrentRequests, null);
  }
}
