package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.coordinator.lease.RequestFenceTable;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.CatalogCommand.ChangeAccess;
import io.fenceline.protocol.catalog.CatalogCommand.CloseProducer;
import io.fenceline.protocol.catalog.CatalogCommand.CommitCompaction;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogCommand.DeleteEntry;
import io.fenceline.protocol.catalog.CatalogCommand.FinishAuditEntry;
import io.fenceline.protocol.catalog.CatalogCommand.OpenDataset;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogCommand.ReleaseCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.RevertDataset;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.CatalogCommand.StartAuditEntry;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogQuery.FindImportedFiles;
import io.fenceline.protocol.catalog.CatalogQuery.GetAccess;
import io.fenceline.protocol.catalog.CatalogQuery.GetAppendResult;
import io.fenceline.protocol.catalog.CatalogQuery.GetDataset;
import io.fenceline.protocol.catalog.CatalogQuery.GetEntry;
import io.fenceline.protocol.catalog.CatalogQuery.GetProducer;
import io.fenceline.protocol.catalog.CatalogQuery.GetRepeatRule;
import io.fenceline.protocol.catalog.CatalogQuery.GetRevertTarget;
import io.fenceline.protocol.catalog.CatalogQuery.GetSnapshot;
import io.fenceline.protocol.catalog.CatalogQuery.ListAccess;
import io.fenceline.protocol.catalog.CatalogQuery.ListAuditEntries;
import io.fenceline.protocol.catalog.CatalogQuery.ListDatasets;
import io.fenceline.protocol.catalog.CatalogQuery.ListEntries;
import io.fenceline.protocol.catalog.CatalogQuery.ListSnapshots;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.catalog.ReadSubmissionState;
import io.fenceline.protocol.catalog.RepeatRule;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.raft.GroupDefinition;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.raft.state.StateMachine;
import io.fenceline.transport.Ack;
import java.util.List;

/**
 * The catalog's state: datasets, snapshots, producers, registry entries and nodes.
 *
 * <p>Invariant: no version is added to a dataset id with a visible time at or before a frontier
 * that was readable, or with a stated time at or before such a stated frontier. The group
 * serializes all calls.
 */
public final class CatalogMachine implements StateMachine<CatalogEntry> {
  private final ReceiptPolicy receiptPolicy;
  private final LeaseTable leases;
  private final BlobLedger blobs;
  private final DatasetTable datasets;
  private final SegmentCommits commits;
  private final FileTable files;
  private final AccessTable access;
  private final AuditTable audit;
  private final RequestFenceTable fences;
  private final AttachmentTable attachments;
  private final ByteQuotas quotas;
  private final Reverts reverts;
  private final RevertTargetTable revertTargets;
  private final RepeatRuleTable repeatRules;
  private final AssignedIdTable assignedIds;
  private final ProducerTable producers;
  private final SnapshotTable snapshots;
  private final LiveHoldTable holds;
  private final HoldUpgrade holdUpgrade;
  private final DatasetOpenings openings;
  private final Registry registry;
  private final UserTokenTable userTokens;
  private final NodeTable nodes;

  public CatalogMachine(KeyValueStore store, ReceiptPolicy receiptPolicy) {
    this.receiptPolicy = receiptPolicy;
    var records = new RecordStore(store);
    leases = new LeaseTable(GroupId.CATALOG, store);
    blobs = new BlobLedger(store, leases, receiptPolicy);
    files = new FileTable(records);
    datasets = new DatasetTable(records, files);
    access = new AccessTable(records, datasets);
    audit = new AuditTable(records);
    fences = new RequestFenceTable(records, CatalogKeys.REQUEST_FENCES);
    attachments = new AttachmentTable(records, blobs, access);
    quotas = new ByteQuotas(datasets, access, attachments);
    repeatRules = new RepeatRuleTable(records);
    assignedIds = new AssignedIdTable(records);
    commits = new SegmentCommits(records, datasets, leases, blobs, repeatRules, files);
    producers = new ProducerTable(records, datasets, leases, blobs, repeatRules);
    snapshots = new SnapshotTable(records, datasets);
    holds = new LiveHoldTable(records, datasets);
    revertTargets = new RevertTargetTable(records, datasets, snapshots);
    reverts =
        new Reverts(
            records, holds, datasets, snapshots, producers, repeatRules, blobs, revertTargets);
    holdUpgrade = new HoldUpgrade(records, datasets, snapshots, holds, revertTargets);
    openings = new DatasetOpenings(records, datasets, producers, repeatRules);
    registry = new Registry(records);
    userTokens = new UserTokenTable(records);
    nodes = new NodeTable(records);
  }

  public static GroupDefinition<CatalogEntry, CatalogMachine> defineGroup(ReceiptPolicy policy) {
    return new GroupDefinition<>(
        GroupId.CATALOG, CatalogEntry.class, store -> new CatalogMachine(store, policy));
  }

  @Override
  public CatalogEntry prepareCommand(CatalogEntry entry) {
    if (entry instanceof CatalogEntry.Command(CatalogCommand command)) {
      receiptPolicy.verifyCommand(command);
    } else if (entry instanceof CatalogEntry.FencedCommand fenced) {
      receiptPolicy.verifyCommand(fenced.command());
    }
    return entry;
  }

  @Override
  public Object applyCommand(CatalogEntry entry, LogTime time) {
    datasets.setTime(time.wallNanos());
    holdUpgrade.applyIfDue(time);
    snapshots.storeSealIndexIfDue(time);
    leases.expireLeases(time, (_, _) -> {});
    return switch (entry) {
      case CatalogEntry.Command(CatalogCommand command) -> applyRequest(command, time);
      case CatalogEntry.FencedCommand(CatalogCommand command, RequestToken token) ->
          fences.applyChange(token, FenceTargets.of(command), () -> applyRequest(command, time));
      case CatalogEntry.Renewal(RenewLeases request) -> leases.renewLeases(request, time);
      case CatalogEntry.StoreStart(RaiseStoreEpoch request) -> blobs.raiseStoreEpoch(request);
      case CatalogEntry.LostBlobDiscard _ -> blobs.discardLostBlobs();
      case CatalogEntry.Tier(TierCommand command) -> blobs.getTier().applyCommand(command, time);
      case CatalogEntry.ClockTick _ -> Ack.INSTANCE;
      case CatalogEntry.PackSegments command -> datasets.getSegmentTable().packSegments(command);
      case CatalogEntry.RegisterNode(NodeInfo node) -> nodes.registerNode(node, time);
      case CatalogEntry.SetDraining change ->
          nodes.setDraining(change.nodeId(), change.isDraining());
      case CatalogEntry.UnregisterNode(NodeId nodeId) -> nodes.unregisterNode(nodeId);
    };
  }

  /**
   * Also starts a new generation of every dataset. Lost entries may have extended the old ones, and
   * windows computed from that content must not be reused for whatever is appended instead.
   */
  @Override
  public void startTokenEpoch(LogTime time) {
    holdUpgrade.applyIfDue(time);
    leases.startTokenEpoch(time);
    userTokens.startEpoch(time);
    revertTargets.raiseVersion(time);
    blobs.getTier().startTokenEpoch(time);
    // The nodes that still exist register again with their next heartbeats.
    // A forced recovery keeps the stores, so that a lost one is reported and a drain continues.
    boolean keepsStores = time.policy().keepsStoresAtRecovery() && !leases.isRestorePending();
    nodes.listNodes().stream()
        .map(NodeTable.Registration::node)
        .filter(node -> !keepsStores || node.role() != NodeRole.STORE)
        .forEach(node -> nodes.unregisterNode(node.nodeId()));
    for (Dataset dataset : datasets.listDatasets()) {
      datasets.startGeneration(dataset.name(), time.wallNanos());
    }
    datasets.setTime(time.wallNanos());
  }

  @Override
  public void flushState() {
    leases.flushState();
  }

  public Object executeQuery(CatalogQuery query) {
    long now = datasets.getTime();
    return switch (query) {
      case GetDataset request -> datasets.getDataset(request.name()).toInfo(now);
      case ListDatasets request -> datasets.listPage(request.afterName());
      case CatalogQuery.HasGenerations request ->
          request.datasetIds().stream().allMatch(datasets::hasGeneration);
      case GetSnapshot request -> snapshots.getSnapshot(request.snapshotId());
      case ListSnapshots request ->
          snapshots.listSnapshots(
              request.maxCount(), request.beforeTime(), request.maxColumnCount());
      case CatalogQuery.ListLiveHolds _ -> holds.listHolds();
      case CatalogQuery.ListSeals request -> snapshots.listSeals(request.names());
      case CatalogQuery.GetSealedDataset request ->
          snapshots.getSealedDataset(request.snapshotId(), request.name());
      case CatalogQuery.ListImportedFiles request ->
          datasets
              .findDataset(request.datasetName())
              .map(dataset -> files.listFiles(dataset, request.afterFileId()))
              .orElse(List.of());
      case FindImportedFiles request ->
          datasets
              .findDataset(request.datasetName())
              .map(dataset -> files.findFiles(dataset, request.fileHashes()))
              .orElse(List.of());
      case CatalogQuery.GetLogTime _ -> now;
      case GetAccess request -> access.getAccess(request.datasetName());
      case ListAccess request -> access.listAccess(request.onlyPrivate());
      case CatalogQuery.CountBytesByOwner _ -> quotas.countBytes(_ -> true);
      case CatalogQuery.ListStreamStops request -> datasets.listStreamStops(request.datasetIds());
      case CatalogQuery.GetAttachment request -> attachments.getAttachment(request.contentHash());
      case CatalogQuery.FindRevert request ->
          reverts.findResult(request.datasetName(), request.idempotencyKey()).stream().toList();
      case CatalogQuery.GetRevertedGenerations request ->
          revertTargets.getRevertedGenerations(request.knownVersion());
      case CatalogQuery.CountRestoredLegacyRows request ->
          revertTargets.countRestoredLegacyRows(datasets.getGeneration(request.datasetId()));
      case CatalogQuery.CountRetainedRows request ->
          revertTargets.countRetainedRows(request.datasetName(), request.generation());
      case CatalogQuery.MayHaveLostHold request ->
          datasets.isRevertedAfter(request.datasetName(), 0)
              || openings.wasEverFed(request.datasetName());
      case CatalogQuery.CheckClose request -> openings.checkClose(request.datasetName());
      case GetRevertTarget request ->
          reverts.checkTarget(request.datasetName(), request.snapshotId(), LogPolicy.CURRENT);
      case ListAuditEntries request -> audit.listEntries(request.beforeTime());
      case GetRepeatRule request ->
          datasets
              .findDataset(request.datasetName())
              .map(dataset -> repeatRules.getRule(dataset, request.producerId()))
              .orElse(RepeatRule.UNSTATED);
      case CatalogQuery.HasRecordIds request ->
          repeatRules.hasRecordIds(datasets.getDataset(request.datasetName()));
      case CatalogQuery.GetMaxImportedId request ->
          assignedIds.getMaxImportedId(datasets.getDataset(request.datasetName()));
      case GetProducer request ->
          producers.getProducer(request.datasetName(), request.producerId());
      case GetAppendResult request ->
          producers.getAppendResult(
              request.datasetName(), request.producerId(), request.sequence());
      case CatalogQuery.GetUserTokenEpochs _ -> userTokens.getEpochs();
      case GetEntry request -> registry.getEntry(request.namespace(), request.key());
      case ListEntries request -> registry.listEntries(request);
    };
  }

  /** Answers the request from the current state, without waiting. */
  public Manifest readManifest(ReadManifest request) {
    Dataset dataset = datasets.getGeneration(request.datasetId());
    return datasets.readSegments(dataset, request, createEmptyManifest(dataset));
  }

  Manifest createEmptyManifest(Dataset dataset) {
    return new Manifest(
        dataset.toInfo(datasets.getTime()),
        dataset.compactionCount(),
        List.of(),
        dataset.isLive() ? producers.listSilentProducerIds(dataset.name()) : List.of(),
        dataset.getRowCount(),
        dataset.getRowCount());
  }

  ReadRequestFence.Reply readRequestFence(ReadRequestFence request, LogTime now) {
    return new ReadRequestFence.Reply(
        datasets.getTime(), now.wallNanos(), fences.findLastStamp(request.targets()));
  }

  ReadSubmissionState.Reply readSubmissionState(ReadSubmissionState request, LogTime now) {
    return new ReadSubmissionState.Reply(
        snapshots.listSeals(null),
        request.snapshotId() == null ? null : snapshots.getSnapshot(request.snapshotId()),
        request.includesAccess() ? access.listAccess(true) : List.of(),
        readRequestFence(new ReadRequestFence(List.of()), now));
  }

  public LeaseTable getLeaseTable() {
    return leases;
  }

  public BlobLedger getBlobLedger() {
    return blobs;
  }

  /** Returns the next sequence of the batch's producer, or the maximum if it has another token. */
  long findNextSequence(CatalogCommand.AppendBatch batch) {
    return producers
        .findProducer(batch.datasetName(), batch.producerId())
        .filter(producer -> producer.lease().fenceToken() == batch.fenceToken())
        .map(producer -> producer.nextSequence())
        .orElse(Long.MAX_VALUE);
  }

  DatasetTable getDatasetTable() {
    return datasets;
  }

  HoldUpgrade getHoldUpgrade() {
    return holdUpgrade;
  }

  NodeTable getNodeTable() {
    return nodes;
  }

  private Object applyRequest(CatalogCommand command, LogTime time) {
    return switch (command) {
      case AcquireCatalogLease request -> acquireLease(request, time);
      case ReleaseCatalogLease request -> releaseLease(request.lease(), time);
      case CommitImport request ->
          access.applyChange(
              request.datasetName(),
              request.author(),
              () -> commits.commitImport(request, quotas, time));
      case CatalogCommand.ChangeColumnTypes request ->
          access.applyChange(
              request.datasetName(),
              request.author(),
              () -> commits.changeColumnTypes(request, quotas, time));
      case RevertDataset request ->
          commits.commitOnce(
              request.lease(), time, Snapshot.class, () -> reverts.applyRevert(request, time));
      case CatalogCommand.CommitAttachment request ->
          commits.commitOnce(
              request.lease(),
              time,
              Ack.class,
              () -> attachments.addAttachment(request, quotas, time));
      case CatalogCommand.LinkAttachments request -> attachments.linkAttachments(request);
      case ChangeAccess request -> access.changeAccess(request, time);
      case CatalogCommand.DeletePreviousOwner request -> access.deletePreviousOwner(request.user());
      case StartAuditEntry request -> audit.startEntry(request, time);
      case FinishAuditEntry request -> audit.finishEntry(request);
      case CommitCompaction request -> commits.commitCompaction(request, time);
      case SealSnapshot request -> snapshots.sealSnapshot(request, time);
      case CatalogCommand.CombineSeals request -> snapshots.combineSeals(request.snapshotIds());
      case CatalogCommand.CaptureSnapshot request ->
          snapshots.captureSnapshot(request.datasetIds());
      case CatalogCommand.MarkSparse request -> snapshots.markSparse(request.datasetName());
      case OpenDataset request ->
          holds.endHold(
              request.datasetName(), time, openings.openDataset(request.datasetName(), time));
      case CatalogCommand.OpenInputs request ->
          openings.openInputs(
              request.datasetNames().stream().map(access::getAccess).toList(),
              request.author(),
              time);
      case CatalogCommand.CloseDataset request -> openings.closeDataset(request.datasetName());
      case CatalogCommand.HoldLive _, CatalogCommand.HoldDatasets _, CatalogCommand.ReleaseLive _
          when time.policy().separatesFrontiers() ->
          throw new FencelineException(ErrorCode.INVALID_ARGUMENT, "Release 0.6.0 has no holds");
      case CatalogCommand.HoldLive request -> holds.holdDataset(request.datasetName());
      case CatalogCommand.HoldDatasets request ->
          holds.holdDatasets(
              request.datasetNames().stream().map(access::getAccess).toList(), request.author());
      case CatalogCommand.ReleaseLive request ->
          holds.releaseDataset(request.datasetName(), request.holdTime());
      case OpenProducer request ->
          access.applyChange(
              request.datasetName(),
              request.author(),
              () ->
                  holds.endHold(
                      request.datasetName(),
                      time,
                      producers.openProducer(
                          request,
                          !holdUpgrade.isComplete() && holds.isHeld(request.datasetName()),
                          time)));
      case AppendBatch request -> producers.appendBatch(request, time);
      case CloseProducer request -> producers.closeProducer(request);
      case CatalogCommand.KeepUserTokens _ -> userTokens.keepTokens();
      case CatalogCommand.StampTargets _ -> Ack.INSTANCE;
      case PutEntry request -> registry.putEntry(request, time.policy().catalog());
      case CatalogCommand.PutEntries request ->
          registry.putEntries(request.entries(), time.policy().catalog());
      case CatalogCommand.RecordSubmission request ->
          registry.recordSubmission(request, time.policy().catalog());
      case DeleteEntry request -> registry.deleteEntry(request.namespace(), request.key());
    };
  }

  private Lease acquireLease(AcquireCatalogLease request, LogTime time) {
    leases
        .findLease(request.resource())
        .filter(lease -> lease.holder().equals(request.holder()))
        .ifPresent(lease -> leases.endLease(lease.fenceToken()));
    return leases.grantLease(request.resource(), request.holder(), time);
  }

  private Ack releaseLease(Lease lease, LogTime time) {
    if (leases.isCurrent(lease, time)) {
      leases.endLease(lease.fenceToken());
    }
    return Ack.INSTANCE;
  }
}
