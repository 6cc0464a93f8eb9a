package io.fenceline.store.tier;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.tier.ObjectId;
import io.fenceline.protocol.tier.TierQuery;
import java.util.Collections;
import java.util.List;

/**
 * The result of listing all of a group's objects.
 *
 * @param maxFenceToken the greatest token in a key, whichever copy of the cluster wrote it, or 0
 * @param missingObjectCount the committed objects that the bucket lacks
 */
record ObjectInventory(long maxFenceToken, long missingObjectCount) {
  static ObjectInventory listObjects(
      GroupClient groupClient, Bucket bucket, GroupId groupId, String namespace) {
    String directory = ObjectKeys.formatDirectory(groupId, namespace);
    long maxFenceToken = 0;
    long foundCount = 0;
    for (List<String> keys = bucket.listKeys(directory, directory);
        !keys.isEmpty();
        keys = bucket.listKeys(directory, keys.getLast())) {
      List<ObjectId> objectIds = ObjectKeys.parseKeys(groupId, namespace, keys);
      maxFenceToken =
          objectIds.stream().mapToLong(ObjectId::fenceToken).reduce(maxFenceToken, Math::max);
      foundCount +=
          Collections.frequency(
              groupClient.call(new TierQuery.GetObjectVerdicts(groupId, objectIds)),
              Verdict.COMMITTED);
    }
    long committedCount = groupClient.call(new TierQuery.GetTierState(groupId)).objectCount();
    return new ObjectInventory(maxFenceToken, Math.max(0, committedCount - foundCount));
  }
}
