package io.fenceline.gateway.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;

/**
 * Starts fetching an awaited run's first blobs when it succeeds, while its client gets the reply
 * and sends the download. It does so only for users who have recently downloaded. Thread-safe.
 */
final class ResultPrefetcher {
  private static final int MAX_BLOB_COUNT = 4;

  private final ResultStorage storage;
  private final ResultFetcher fetcher;

  /** For each user, the prefetches that may still start without another download. */
  private final Cache<String, Integer> creditsByUser =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).maximumSize(10_000).build();

  ResultPrefetcher(ResultStorage storage, ResultFetcher fetcher) {
    this.storage = storage;
    this.fetcher = fetcher;
  }

  /** Records that {@code user} has downloaded all rows of an own run. */
  void recordDownload(String user) {
    // Two, because a user's runs can overlap.
    creditsByUser.put(user, 2);
  }

  /** Never blocks. */
  void handleAwaitedRun(RunStatus run) {
    if (run.state() == RunState.SUCCEEDED
        && run.mode() == RunMode.BATCH
        && takeCredit(run.owner())) {
      var _ = Futures.startAsync(() -> prefetchBlobs(run.flowId(), run.windows()));
    }
  }

  /** Returns the number of fetches that it has started. */
  long prefetchBlobs(ContentHash flowId, WindowRange windows) {
    return storage.streamPublications(flowId, windows).limit(MAX_BLOB_COUNT).toList().stream()
        .filter(fetcher::prefetchBlob)
        .count();
  }

  private boolean takeCredit(String user) {
    Integer credit = creditsByUser.asMap().computeIfPresent(user, (_, count) -> count - 1);
    return credit != null && credit >= 0;
  }
}
