package io.fenceline.testing.faults.inject;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Futures;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.testing.bucket.BucketProxy;
import io.fenceline.testing.bucket.BucketProxy.Fault;
import io.fenceline.testing.bucket.TestBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Injects one fault at a time into a cluster's object store. Not thread-safe. */
final class BucketFaults {
  static final String PREFIX = "trial";

  /** Reads then reach both local copies and the bucket. */
  static final Duration MOVE_AFTER = Duration.ofSeconds(5);

  private static final Duration COLLECTION_TIMEOUT = Duration.ofMinutes(2);

  private final TestBucket bucket;
  private final SplittableRandom random;
  private final List<Fault> remainingFaults = new ArrayList<>();

  BucketFaults(TestBucket bucket, SplittableRandom random) {
    this.bucket = bucket;
    this.random = random;
  }

  /** Returns after the fault and a pause; empty if it affected no traffic. */
  Optional<Fault> injectNextFault() {
    if (remainingFaults.isEmpty()) {
      remainingFaults.addAll(EnumSet.complementOf(EnumSet.of(Fault.NONE)));
      Collections.shuffle(remainingFaults, random);
    }
    Fault fault = remainingFaults.removeLast();
    BucketProxy proxy = bucket.getProxy();
    long oldCount = proxy.getFaultCount();
    proxy.setFault(fault);
    Futures.sleep(Duration.ofMillis(random.nextInt(500, 5_000)));
    proxy.setFault(Fault.NONE);
    Futures.sleep(Duration.ofMillis(random.nextInt(3_000, 9_000)));
    return proxy.getFaultCount() > oldCount ? Optional.of(fault) : Optional.empty();
  }

  int countObjects() {
    return bucket.listObjects(PREFIX + "/").size();
  }

  /** Returns whether the bucket comes to hold exactly the bytes of the committed objects. */
  boolean awaitCollection(NodeContext context) {
    return FaultCluster.waitUntil(
        () ->
            bucket.listObjects(PREFIX + "/").values().stream().mapToLong(Long::longValue).sum()
                == context.getConfig().listGroupIds().stream()
                    .mapToLong(groupId ->
                        context
                            .getGroupClient()
                            .call(new TierQuery.GetTierState(groupId))
                            .objectByteCount())
                    .sum(),
        COLLECTION_TIMEOUT);
  }
}
