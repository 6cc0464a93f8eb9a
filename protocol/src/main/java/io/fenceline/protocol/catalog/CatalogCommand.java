package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.core.Polymorphic;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.blob.BlobCommit;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Ack;
import io.fenceline.transport.codec.TypeTag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that change the catalog. Each is logged as it is, and is safe to repeat. */
@Polymorphic
public sealed interface CatalogCommand {
  /** Grants a lease with a new token, or fails with {@code LEASE_HELD} if another node holds it. */
  @TypeTag(1)
  record AcquireCatalogLease(String resource, NodeId holder)
      implements CatalogCommand, CatalogRequest<Lease> {}

  /** Ends a lease if it is still current, which makes its uncommitted blobs garbage. */
  @TypeTag(2)
  record ReleaseCatalogLease(Lease lease) implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Appends segments atomically, creating the dataset at first use, and ends the lease.
   *
   * <p>Fails with {@code BEHIND_FRONTIER}, {@code SCHEMA_MISMATCH}, or {@code SEQUENCE_CONFLICT} if
   * {@code expectedRowCount} is wrong or only some of the files were imported before. The lease
   * survives a failure.
   *
   * @param schema may add columns; an int64 column widens to float64
   * @param segments with ordinals from 0 across the whole import
   * @param fileHashes if the dataset has all of them already, nothing changes
   * @param isBackfill starts a new generation if a version is at or before the frontier
   * @param author owns a new dataset, and must be a writer of an existing one
   * @param readGeneration the generation that the rows were compared with; a later revert is a
   *     conflict
   * @param readSchema the dataset's schema that decided {@code schema}; a later change is a
   *     conflict, unless the dataset now has all of {@code schema}
   * @param feedConflicts which feed batches after {@code expectedRowCount} are a conflict; null for
   *     all
   * @param acceptsStamp whether versions between the stated frontier and the frontier become
   *     visible at the commit. The segments must then have their superseded times
   * @param specWrite the dataset's source specifications, which are stored with the rows. Its
   *     conflict fails the commit. Null before feature level 0.7
   */
  @TypeTag(3)
  record CommitImport(
      Lease lease,
      String datasetName,
      Schema schema,
      List<StagedSegment> segments,
      List<ContentHash> fileHashes,
      boolean isBackfill,
      @Nullable Long knownDelayNanos,
      @Nullable Long expectedRowCount,
      @Nullable ImportDetails details,
      @Nullable RepeatRule repeatRule,
      @Nullable Author author,
      @Nullable Integer readGeneration,
      @Nullable Schema readSchema,
      @Nullable FeedConflicts feedConflicts,
      @Nullable KeySetVersion keySetVersion,
      boolean acceptsStamp,
      @Nullable PutEntry specWrite)
      implements CatalogCommand, CatalogRequest<ImportResult>, BlobCommit {
    /** Creates a commit that records nothing about how its files were read. */
    public CommitImport(
        Lease lease,
        String datasetName,
        Schema schema,
        List<StagedSegment> segments,
        List<ContentHash> fileHashes,
        boolean isBackfill,
        @Nullable Long knownDelayNanos,
        @Nullable Long expectedRowCount) {
      this(
          lease,
          datasetName,
          schema,
          segments,
          fileHashes,
          isBackfill,
          knownDelayNanos,
          expectedRowCount,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          false,
          null);
    }

    @Override
    public List<StagedBlob> listBlobs() {
      return segments.stream().map(StagedSegment::blob).toList();
    }
  }

  /** The feed batches that an import must have been compared with. */
  enum FeedConflicts {
    /** Those that overlap its event times. */
    OVERLAPPING,
    /** None if the import has all the dataset's columns, and otherwise as {@link #OVERLAPPING}. */
    OVERLAPPING_IF_INCOMPLETE
  }

  /** The dataset after an import. {@code isRepeat} means that it already had all the files. */
  record ImportResult(DatasetInfo dataset, boolean isRepeat) {}

  /**
   * Replaces segments of the current generation with others that hold the same versions with the
   * same ordinals, and ends the lease.
   */
  @TypeTag(4)
  record CommitCompaction(
      Lease lease,
      ContentHash datasetId,
      List<SegmentRef> replacedSegments,
      List<StagedSegment> segments)
      implements CatalogCommand, CatalogRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return segments.stream().map(StagedSegment::blob).toList();
    }
  }

  /**
   * Starts a generation with {@code schema}, in which {@code rewrite} has replaced the segments of
   * other types. Fails with {@code SEQUENCE_CONFLICT} unless the dataset has {@code rowCount} rows.
   */
  @TypeTag(160)
  record ChangeColumnTypes(
      CommitCompaction rewrite, String datasetName, long rowCount, Schema schema, Author author)
      implements CatalogCommand, CatalogRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return rewrite.listBlobs();
    }
  }

  /**
   * Seals the named datasets, or all if the list is empty. A frontier never moves back.
   *
   * @param frontier null for each dataset's greatest visible time and greatest stated time
   * @param maxStatedTimes by dataset name, replaces a greatest stated time that the statistics only
   *     bound. Null before feature level 0.7
   */
  @TypeTag(5)
  record SealSnapshot(
      List<String> datasetNames,
      @Nullable Long frontier,
      @Nullable Map<String, Long> maxStatedTimes)
      implements CatalogCommand, CatalogRequest<Snapshot> {
    public SealSnapshot(List<String> datasetNames, @Nullable Long frontier) {
      this(datasetNames, frontier, null);
    }
  }

  /** Makes the frontier of an existing dataset follow the clock. */
  @TypeTag(6)
  record OpenDataset(String datasetName) implements CatalogCommand, CatalogRequest<DatasetInfo> {}

  /** Opens those inputs of a user's stream that are closed, or none. That needs a writer. */
  @TypeTag(38)
  record OpenInputs(List<String> datasetNames, Author author)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Stops a dataset's frontier, or fails with {@code INVALID_STATE} if a producer has a lease. */
  @TypeTag(39)
  record CloseDataset(String datasetName) implements CatalogCommand, CatalogRequest<DatasetInfo> {}

  /**
   * Gives a producer's lease to a session, creating and opening the dataset at first use. A new
   * session fences the previous one. The current session gets its lease renewed, or a new lease if
   * it has expired, so an idle producer can use this request as its heartbeat.
   *
   * @param isResume fail with {@code STALE_FENCE_TOKEN} instead of fencing another session
   */
  @TypeTag(7)
  record OpenProducer(
      String datasetName,
      Schema schema,
      String producerId,
      String sessionId,
      boolean isResume,
      @Nullable RepeatRule repeatRule,
      @Nullable Author author)
      implements CatalogCommand, CatalogRequest<ProducerInfo> {
    /** Opens a producer with its dataset's rule on repeats. */
    public OpenProducer(
        String datasetName, Schema schema, String producerId, String sessionId, boolean isResume) {
      this(datasetName, schema, producerId, sessionId, isResume, null, null);
    }
  }

  /**
   * Commits the producer's next batch (from sequence 0), stamps its known time and renews the
   * lease.
   *
   * <p>A repeat of one of the last 256 sequences gets its first result under any token, or {@code
   * SEQUENCE_CONFLICT} unless its segment or request has the same hash. A gap fails with {@code
   * OUT_OF_ORDER}.
   *
   * @param checkpoint replaces the producer's checkpoint unless it is null
   * @param requestHash identifies the request that the segment was decoded from, if there was one
   * @param readSchema as in {@link CommitImport}
   * @param checkedRows null if the batch may omit columns of the records that it revises
   */
  @TypeTag(8)
  record AppendBatch(
      String datasetName,
      String producerId,
      long fenceToken,
      long sequence,
      Schema schema,
      StagedSegment segment,
      @Nullable String checkpoint,
      @Nullable ContentHash requestHash,
      @Nullable Schema readSchema,
      @Nullable CheckedRows checkedRows,
      @Nullable KeySetVersion keySetVersion)
      implements CatalogCommand, CatalogRequest<AppendResult>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return List.of(segment.blob());
    }
  }

  /**
   * A batch was compared with the dataset's first {@code rowCount} rows. If it omits a column, a
   * later segment that may have one of its records is a {@code SEQUENCE_CONFLICT}. If it lacks
   * record ids, so is such a segment that has them.
   *
   * @param columnCount the dataset's at that comparison
   */
  record CheckedRows(
      long rowCount,
      int columnCount,
      boolean omitsColumns,
      boolean lacksRecordIds,
      BatchHashes hashes) {
    /** No concurrent row conflicts with this batch. Later batches are compared with its hashes. */
    public static CheckedRows createUnconditional(BatchHashes hashes) {
      return new CheckedRows(Long.MAX_VALUE, 0, false, false, hashes);
    }
  }

  /** A committed batch. */
  record AppendResult(
      long knownTime, int rowCount, ContentHash contentHash, @Nullable ContentHash requestHash) {
    /** Returns this result for a repeat that has either hash, and refuses any other batch. */
    public AppendResult requireSameBatch(
        String producerId,
        long sequence,
        ContentHash repeatContentHash,
        @Nullable ContentHash repeatRequestHash) {
      if (contentHash.equals(repeatContentHash)
          || (requestHash != null && Objects.equals(requestHash, repeatRequestHash))) {
        return this;
      }
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "Producer '%s' already committed sequence=%d with other rows"
              .formatted(producerId, sequence));
    }
  }

  /** Ends the session that holds {@code fenceToken}. A closed producer is not reported silent. */
  @TypeTag(9)
  record CloseProducer(String datasetName, String producerId, long fenceToken)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Writes a registry entry, or fails with {@code SEQUENCE_CONFLICT} if its version is not {@code
   * expectedVersion}.
   *
   * @param requestId a random number by which a repeat is recognized
   */
  @TypeTag(10)
  record PutEntry(String namespace, String key, byte[] value, long expectedVersion, long requestId)
      implements CatalogCommand, CatalogRequest<RegistryEntry> {}

  /**
   * Writes all of {@code entries}, whose keys differ, or none.
   *
   * @param targets order it against the commands of other requests, as in {@link StampTargets}
   */
  @TypeTag(85)
  record PutEntries(List<PutEntry> entries, List<String> targets)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Adds a submission to the {@link SubmissionHistory} of a flow name, and writes all of {@code
   * entries}, whose keys differ. It changes nothing if one of them conflicts. Submissions without
   * entries do not conflict with each other. It needs the feature level of release 0.7.0.
   *
   * @param nameKey {@code OWNER/NAME/}
   * @param isRepeat if true, a history that has reached the submission stays as it is
   * @param defaultSubmitTime the {@code maxSubmitTime} of a name without a history
   * @param lastVersion the newest entry of {@link FenceTargets#FLOW_VERSIONS} that the sender knows
   *     for the name; the command conflicts unless that is stored
   * @param targets order it against the commands of other requests, as in {@link StampTargets}
   */
  @TypeTag(190)
  record RecordSubmission(
      String nameKey,
      SubmissionHistory.Entry submission,
      long submitTime,
      boolean isRepeat,
      long defaultSubmitTime,
      @Nullable RegistryEntry lastVersion,
      List<PutEntry> entries,
      List<String> targets)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Deletes a registry entry if it exists. */
  @TypeTag(11)
  record DeleteEntry(String namespace, String key) implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Returns a snapshot that holds each dataset as another snapshot does. It moves no frontier, and
   * is not listed.
   *
   * @param snapshotIds by dataset name
   */
  @TypeTag(30)
  record CombineSeals(Map<String, ContentHash> snapshotIds)
      implements CatalogCommand, CatalogRequest<Snapshot> {}

  /** Returns a snapshot of generations as they are. It moves no frontier, and is not listed. */
  @TypeTag(36)
  record CaptureSnapshot(List<ContentHash> datasetIds)
      implements CatalogCommand, CatalogRequest<Snapshot> {}

  /** Applies {@link UserTokenEpochs#keepTokens}. */
  @TypeTag(75)
  record KeepUserTokens() implements CatalogCommand, CatalogRequest<Ack> {}

  /** Makes each later seal with a default frontier give the dataset the least of the others. */
  @TypeTag(31)
  record MarkSparse(String datasetName) implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Starts and seals a generation with the content of a snapshot, or with none, and ends the lease.
   *
   * @param compactionCount that of the manifest from which {@code segments} were made
   * @param segments the snapshot's rows of the segments that also hold later ones
   * @param idempotencyKey a repeat with the same key returns the first snapshot
   */
  @TypeTag(20)
  record RevertDataset(
      Lease lease,
      String datasetName,
      @Nullable ContentHash snapshotId,
      long compactionCount,
      List<StagedSegment> segments,
      String idempotencyKey,
      @Nullable String streamsStoppedBy)
      implements CatalogCommand, CatalogRequest<Snapshot>, BlobCommit {

    /** Creates a revert that stops no streams. */
    public RevertDataset(
        Lease lease,
        String datasetName,
        @Nullable ContentHash snapshotId,
        long compactionCount,
        List<StagedSegment> segments,
        String idempotencyKey) {
      this(lease, datasetName, snapshotId, compactionCount, segments, idempotencyKey, null);
    }

    @Override
    public List<StagedBlob> listBlobs() {
      return segments.stream().map(StagedSegment::blob).toList();
    }
  }

  /**
   * Changes who may use a dataset. A null keeps its value, and a grant replaces the user's last.
   */
  @TypeTag(21)
  record ChangeAccess(
      String datasetName,
      Author author,
      @Nullable String owner,
      @Nullable Boolean isPrivate,
      List<String> writers,
      List<String> readers,
      List<String> revoked)
      implements CatalogCommand, CatalogRequest<DatasetAccess> {}

  /** Records a change before it starts. {@code requestId} is a random number. */
  @TypeTag(22)
  record StartAuditEntry(
      long requestId, String user, String action, List<String> targets, String request)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Records the outcome of a change, or with null, removes its entry. */
  @TypeTag(23)
  record FinishAuditEntry(long requestId, @Nullable String outcome)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Only in logs of releases before 0.6.0. Makes a dataset live until {@link ReleaseLive}. */
  @TypeTag(32)
  record HoldLive(String datasetName) implements CatalogCommand, CatalogRequest<Ack> {}

  /** Only in logs of release 0.5.0. Applies {@link HoldLive} to all datasets, or to none. */
  @TypeTag(37)
  record HoldDatasets(List<String> datasetNames, Author author)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /**
   * Only in logs of releases before 0.6.0. Ends a hold that was last requested at {@code holdTime}.
   */
  @TypeTag(33)
  record ReleaseLive(String datasetName, long holdTime)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Makes the transfers of a removed user unrepeatable, before a new user gets that name. */
  @TypeTag(140)
  record DeletePreviousOwner(String user) implements CatalogCommand, CatalogRequest<Ack> {}

  /** Makes each attachment that has no dataset yet count toward the owner of this one. */
  @TypeTag(141)
  record LinkAttachments(String datasetName, List<ContentHash> contentHashes)
      implements CatalogCommand, CatalogRequest<Ack> {}

  /** Keeps {@code blobs} for good, unless the attachment exists, and ends the lease. */
  @TypeTag(70)
  record CommitAttachment(
      Lease lease,
      ContentHash contentHash,
      String owner,
      List<StagedBlob> blobs,
      @Nullable Long maxOwnerByteCount)
      implements CatalogCommand, CatalogRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return blobs;
    }
  }

  /** Changes nothing. Under a request's fence, it orders a change outside the catalog's state. */
  @TypeTag(24)
  record StampTargets(List<String> targets) implements CatalogCommand, CatalogRequest<Ack> {}
}
