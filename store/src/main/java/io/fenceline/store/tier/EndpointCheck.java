package io.fenceline.store.tier;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a change of the endpoint to a server that lacks the objects of the current one. */
public final class EndpointCheck {
  private EndpointCheck() {}

  /** Fails with {@code INVALID_ARGUMENT} unless the server of {@code changed} has the objects. */
  public static void checkChange(TierSettings current, TierSettings changed) {
    try (var source = new Bucket(current, new NodeMetrics());
        var target = new Bucket(changed, new NodeMetrics())) {
      checkListable(source);
      if (!hasAllObjects(source, target)) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "The server of --s3-endpoint lacks the objects of %s. Stop the cluster and copy them there first"
                .formatted(current.url()));
      }
    }
  }

  private static void checkListable(Bucket source) {
    try {
      source.listKeys("", "");
    } catch (FencelineException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot tell whether the server of --s3-endpoint lacks the objects of the current one: %s. Keep the current keys in place and give new ones with --s3-credentials or, if the new server has every object, edit endpoint in object-store.json"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** Merges the two ordered listings. */
  private static boolean hasAllObjects(Bucket source, Bucket target) {
    Iterator<String> targetKeys = streamObjectKeys(target).iterator();
    String targetKey = "";
    for (Iterator<String> keys = streamObjectKeys(source).iterator(); keys.hasNext(); ) {
      String key = keys.next();
      while (targetKey.compareTo(key) < 0 && targetKeys.hasNext()) {
        targetKey = targetKeys.next();
      }
      // Both endpoints can name one server, whose objects change between the listings.
      if (!targetKey.equals(key) && !hasObject(target, key) && hasObject(source, key)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasObject(Bucket bucket, String key) {
    String keyPrefix = key.substring(0, key.length() - 1);
    return bucket.listKeys(keyPrefix, keyPrefix).contains(key);
  }

  private static Stream<String> streamObjectKeys(Bucket bucket) {
    return Stream.iterate(
            bucket.listKeys("", ""),
            page -> !page.isEmpty(),
            page -> bucket.listKeys("", page.getLast()))
        .flatMap(List::stream)
        .filter(ObjectKeys::isObjectKey);
  }
}
