package io.fenceline.coordinator.lease;

import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.FindCommittedBlobs;
import io.fenceline.protocol.blob.FencingProtocol.GetStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.RequestRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The requests that the catalog and every gate shard answer alike. No method blocks. */
public interface FencedGroup {
  CompletableFuture<?> renewLeases(RenewLeases request);

  CompletableFuture<?> raiseStoreEpoch(RaiseStoreEpoch request);

  CompletableFuture<?> discardLostBlobs();

  CompletableFuture<?> checkTokens(CheckTokens request);

  CompletableFuture<?> readLedger(BiFunction<BlobLedger, LogTime, Object> query);

  default CompletableFuture<?> getVerdicts(GetVerdicts request) {
    return readLedger((ledger, _) -> ledger.getVerdicts(request.blobIds()));
  }

  CompletableFuture<?> applyTierCommand(TierCommand command);

  /** Routes each request to the element of {@code groups} at its group's index. */
  static void registerRoutes(RequestRouter router, List<? extends FencedGroup> groups) {
    registerRoute(router, groups, RenewLeases.class, FencedGroup::renewLeases);
    registerRoute(router, groups, RaiseStoreEpoch.class, FencedGroup::raiseStoreEpoch);
    registerRoute(
        router,
        groups,
        GetStoreEpoch.class,
        (group, request) ->
            group.readLedger((ledger, _) -> ledger.getStoreEpoch(request.storeId())));
    registerRoute(router, groups, CheckTokens.class, FencedGroup::checkTokens);
    registerRoute(
        router,
        groups,
        FencingProtocol.DiscardLostBlobs.class,
        (group, _) -> group.discardLostBlobs());
    registerRoute(router, groups, GetVerdicts.class, FencedGroup::getVerdicts);
    registerRoute(
        router,
        groups,
        FindCommittedBlobs.class,
        (group, request) ->
            group.readLedger((ledger, _) -> ledger.findCommittedBlobs(request.blobIds())));
    registerRoute(router, groups, TierCommand.class, FencedGroup::applyTierCommand);
    registerRoute(
        router,
        groups,
        TierQuery.class,
        (group, query) ->
            group.readLedger((ledger, now) -> ledger.getTier().executeQuery(query, now)));
  }

  private static <Q> void registerRoute(
      RequestRouter router,
      List<? extends FencedGroup> groups,
      Class<Q> requestType,
      BiFunction<FencedGroup, Q, CompletableFuture<?>> handler) {
    router.registerFamily(
        requestType,
        (request, _) ->
            handler.apply(groups.get(((GroupRequest<?>) request).groupId().index()), request));
  }
}
