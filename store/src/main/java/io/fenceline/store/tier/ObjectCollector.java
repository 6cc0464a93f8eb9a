package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.ObjectId;
import io.fenceline.protocol.tier.PendingDeletion;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.store.disk.PackImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists one group's objects, a page at a time, and deletes those that it declares dead. Only a
 * listing finds an object that a zombie has written long after its lease.
 *
 * <p>Invariant: an object is deleted only if the operator has set a deletion delay, and it has been
 * dead for that long by the bucket's clock. This cluster may be a disk image, whose original needs
 * it. Confined to one thread.
 */
final class ObjectCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectCollector.class);

  private final NodeContext context;
  private final TierSettings settings;
  private final GroupId groupId;
  private final Bucket bucket;
  private final LocalCopies copies;
  private final KnownNamespaces namespaces;
  private final BucketOwnership ownership;
  private final LongAdder deletedObjectCount;

  /** The unknown objects that have nothing more to give, so that each is downloaded once. */
  private final Set<ObjectId> salvagedObjectIds = new HashSet<>();

  private final Map<String, String> previousKeysByNamespace = new HashMap<>();
  private final Map<String, List<Long>> firstTokensByNamespace = new HashMap<>();
  private final Set<String> unsalvagedNamespaces = new HashSet<>();

  ObjectCollector(
      NodeContext context,
      TierSettings settings,
      GroupId groupId,
      Bucket bucket,
      LocalCopies copies,
      KnownNamespaces namespaces,
      BucketOwnership ownership) {
    this.context = context;
    this.settings = settings;
    this.groupId = groupId;
    this.bucket = bucket;
    this.copies = copies;
    this.namespaces = namespaces;
    this.ownership = ownership;
    deletedObjectCount = context.getMetrics().getCounter("object_store_deleted_count");
  }

  /** Each store salvages the lost namespaces that it knows, because it may be the only one. */
  void collectNextPages() {
    String currentNamespace =
        context.getGroupClient().call(new TierQuery.GetTierState(groupId)).namespace();
    if (currentNamespace != null) {
      namespaces.addNamespace(groupId, currentNamespace);
    }
    if (ownership.findSupersededNanos() != null) {
      ownership.verifyOwner();
    }
    for (String namespace : namespaces.listNamespaces(groupId)) {
      if (!namespace.equals(currentNamespace)) {
        collectNamespace(namespace);
      } else if (isResponsible()) {
        collectNamespace(namespace);
        ownership.advanceToken();
        ownership.updateOwnerChange(settings);
      }
    }
  }

  /** Lists all pages after a forced recovery, because reads fail until their blobs are salvaged. */
  private void collectNamespace(String namespace) {
    List<Long> firstTokens = ownership.fetchStatus().history().firstTokens();
    if (!firstTokens.equals(firstTokensByNamespace.getOrDefault(namespace, List.of()))) {
      firstTokensByNamespace.put(namespace, firstTokens);
      previousKeysByNamespace.remove(namespace);
      unsalvagedNamespaces.add(namespace);
    }
    do {
      if (!collectNextPage(namespace)) {
        unsalvagedNamespaces.remove(namespace);
      }
    } while (unsalvagedNamespaces.contains(namespace));
  }

  /** Returns whether another page follows. */
  private boolean collectNextPage(String namespace) {
    GroupClient groupClient = context.getGroupClient();
    String directory = ObjectKeys.formatDirectory(groupId, namespace);
    List<String> keys =
        bucket.listKeys(directory, previousKeysByNamespace.getOrDefault(namespace, directory));
    List<ObjectId> objectIds = ObjectKeys.parseKeys(groupId, namespace, keys);
    GroupHistory history = ownership.fetchStatus().history();
    List<Verdict> verdicts = groupClient.call(new TierQuery.GetObjectVerdicts(groupId, objectIds));
    if (verdicts.contains(Verdict.UNKNOWN)) {
      // An object of a copy that has superseded this group has other content under its blob ids.
      ownership.verifyOwner();
    }
    List<Long> deadTokens = new ArrayList<>();
    for (int index = 0; index < objectIds.size(); index++) {
      if (verdicts.get(index) == Verdict.DEAD) {
        deadTokens.add(objectIds.get(index).fenceToken());
      } else if (verdicts.get(index) == Verdict.UNKNOWN) {
        salvageObject(objectIds.get(index));
      }
    }
    List<Long> dueTokens =
        deadTokens.isEmpty() || !settings.isDeletionRequested()
            ? List.of()
            : scheduleDeletions(deadTokens);
    if (!dueTokens.isEmpty() && ownership.advanceToken(history)) {
      dueTokens.forEach(token -> deleteObject(new ObjectId(groupId, namespace, token)));
      groupClient.call(new TierCommand.CompleteDeletions(groupId, dueTokens));
    }
    if (verdicts.contains(Verdict.PENDING)) {
      // Only a logged command ends an expired lease.
      groupClient.call(
          new TierCommand.RenewMoves(new RenewLeases(groupId, context.getNodeId(), List.of())));
    }
    boolean hasNextPage = keys.size() == ObjectStorage.PAGE_SIZE;
    previousKeysByNamespace.put(namespace, hasNextPage ? keys.getLast() : directory);
    return hasNextPage;
  }

  /** Starts the delay of the objects that have none, and returns those whose delay has passed. */
  private List<Long> scheduleDeletions(List<Long> deadTokens) {
    GroupClient groupClient = context.getGroupClient();
    List<PendingDeletion> deletions =
        groupClient.call(new TierQuery.FindPendingDeletions(groupId, deadTokens));
    long bucketTime = bucket.fetchTime();
    if (deletions.size() < deadTokens.size()) {
      groupClient.call(new TierCommand.ScheduleDeletions(groupId, deadTokens, bucketTime));
    }
    return deletions.stream()
        .filter(deletion -> settings.hasDeletionDelayPassed(deletion.bucketTime(), bucketTime))
        .map(PendingDeletion::fenceToken)
        .toList();
  }

  /** One store collects for a group. A second one during a change of stores does no harm. */
  private boolean isResponsible() {
    List<NodeInfo> stores =
        context.getNodeDirectory().reloadNodes(NodeRole.STORE).stream()
            .filter(store ->
                store.isUp() && !store.isDraining() && TierMetrics.hasBucket(store.metrics()))
            .map(NodeStatus::node)
            .toList();
    return !stores.isEmpty()
        && Rendezvous.rankNodes(groupId.index(), stores)
            .getFirst()
            .nodeId()
            .equals(context.getNodeId());
  }

  private void deleteObject(ObjectId objectId) {
    bucket.deleteObject(ObjectKeys.formatKey(objectId));
    deletedObjectCount.increment();
  }

  /**
   * A forced recovery can lose the commit of a move after the stores have dropped their copies. The
   * object's blobs then return to this store. The object stays, like a blob of an unknown token.
   */
  private void salvageObject(ObjectId objectId) {
    if (salvagedObjectIds.contains(objectId)) {
      return;
    }
    String key = ObjectKeys.formatKey(objectId);
    Map<BlobId, byte[]> contents = new LinkedHashMap<>();
    byte[] pack = bucket.readObject(key, MoveQueue.OBJECT_BYTE_COUNT + 2 * BlobRef.MAX_BYTE_COUNT);
    boolean isIntact = PackImage.readBlobs(pack, objectId.fenceToken(), contents::put);
    List<BlobId> blobIds = List.copyOf(contents.keySet());
    List<Verdict> verdicts =
        context.getGroupClient().call(new FencingProtocol.GetVerdicts(groupId, blobIds));
    for (int index = 0; index < blobIds.size(); index++) {
      if (verdicts.get(index) == Verdict.COMMITTED) {
        copies.addCopy(blobIds.get(index), requireNonNull(contents.get(blobIds.get(index))));
      }
    }
    LOGGER.warn(
        "Object {} is from before a forced recovery; read {} blobs from it", key, blobIds.size());
    if (isIntact) {
      salvagedObjectIds.add(objectId);
    }
  }
}
