package io.fenceline.testing.faults.agent;

import io.fenceline.protocol.cluster.NodeRole;
import java.util.List;
import java.util.stream.Stream;

/** The methods before and after which {@link FaultAgent} can crash or pause a node. */
public enum Step {
  WORKER_STAGE("cluster.blob.BlobStager", "stageBlobs"),
  WORKER_COMMIT("worker.session.OutputCommitter", "commitParts"),
  WORKER_GATE_CALL("worker.session.AttemptLease", "callGate"),
  STORE_WRITE("store.disk.PackWriter", "writeFully"),
  STORE_SYNC("store.disk.PackWriter", "syncRecords"),
  STORE_RECEIPT("protocol.blob.Receipt", "sign"),
  STORE_VERDICT("store.GarbageCollector", "applyVerdicts"),
  STORE_DELETE("store.disk.BlobDisk", "deleteBlob"),
  STORE_PACK_REWRITE("store.disk.PackRewriter", "moveSurvivors"),
  STORE_REPAIR("store.CopyPlacer", "sendCopy"),
  // Only a store with a bucket reaches these.
  TIER_BEGIN("store.tier.Mover", "beginMove"),
  TIER_UPLOAD("store.tier.Mover", "uploadObject"),
  TIER_VERIFY("store.tier.Mover", "verifyObject"),
  TIER_COMMIT("store.tier.Mover", "commitMove"),
  TIER_DROP("store.StoreCopies", "dropMovedCopies"),
  TIER_DELETE("store.tier.ObjectCollector", "deleteObject"),
  GATEWAY_STAGE("cluster.blob.BlobStager", "stageBlobs"),
  GATEWAY_APPEND("ingest.feed.FeedAppender", "appendSegment"),
  GATEWAY_IMPORT("ingest.importer.ImportAttempt", "commitImport"),
  GATEWAY_COMPACTION_STAGE("ingest.compaction.Compaction", "stageSegment"),
  GATEWAY_COMPACTION("ingest.compaction.Compaction", "replaceSegments"),
  COORDINATOR_LOG_WRITE("raft.storage.LogDatabase", "writeDurably"),
  COORDINATOR_SNAPSHOT("raft.LogApplier", "onSnapshotSave"),
  COORDINATOR_LOG_TRUNCATION("raft.storage.GroupLogStorage", "truncatePrefix"),
  COORDINATOR_COMMIT("coordinator.gate.CommitCommands", "commitOutput"),
  COORDINATOR_ROLL_UP("coordinator.gate.RollUpCommands", "commitRollUps"),
  COORDINATOR_APPEND("coordinator.catalog.ProducerTable", "appendBatch"),
  COORDINATOR_COMPACTION("coordinator.catalog.SegmentCommits", "commitCompaction"),
  // Campaigns draw only the steps above.
  RUN_ADMISSION("gateway.runs.RunSubmitter", "admitRuns");

  private final String className;
  private final String methodName;

  Step(String relativeClassName, String methodName) {
    this.className = "io.fenceline." + relativeClassName;
    this.methodName = methodName;
  }

  public static List<Step> listSteps(NodeRole role, boolean hasBucket) {
    return Stream.of(values())
        .filter(step ->
            step.name().startsWith("TIER_")
                ? hasBucket && role == NodeRole.STORE
                : step.name().startsWith(role.name()))
        .toList();
  }

  /** Tells whether the workload often takes tens of seconds to reach this step again. */
  public boolean isRare() {
    return this == COORDINATOR_ROLL_UP || this == COORDINATOR_COMPACTION;
  }

  public String formatName(boolean isAfter) {
    return name() + (isAfter ? " exit" : " entry");
  }

  String getMethodId() {
    return className + "." + methodName;
  }
}
