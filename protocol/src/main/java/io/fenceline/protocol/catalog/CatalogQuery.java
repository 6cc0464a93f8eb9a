package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The catalog's linearizable reads. A {@code Get} of something absent fails with NOT_FOUND. */
public sealed interface CatalogQuery {
  /** Reads a dataset's current generation. */
  record GetDataset(String name) implements CatalogQuery, CatalogRequest<DatasetInfo> {}

  /** Lists the users whose commits replaced any of the generations and stopped their streams. */
  record ListStreamStops(List<ContentHash> datasetIds)
      implements CatalogQuery, CatalogRequest<List<String>> {}

  /** Lists a page of the datasets' current generations, by name. Only an empty page is the last. */
  record ListDatasets(String afterName) implements CatalogQuery, CatalogRequest<List<DatasetInfo>> {
    public ListDatasets() {
      this("");
    }
  }

  /** Reads a snapshot, or the newest if {@code snapshotId} is null. */
  record GetSnapshot(@Nullable ContentHash snapshotId)
      implements CatalogQuery, CatalogRequest<Snapshot> {}

  /**
   * Lists a page of the snapshots sealed before a time, newest first. Only an empty page is the
   * last.
   *
   * @param maxColumnCount a snapshot whose columns would take the page past it has empty schemas
   */
  record ListSnapshots(int maxCount, long beforeTime, int maxColumnCount)
      implements CatalogQuery, CatalogRequest<List<Snapshot>> {
    /** Fits one message even if all names have the greatest length. */
    public static final int MAX_COLUMN_COUNT = 100_000;

    public ListSnapshots(int maxCount) {
      this(maxCount, Long.MAX_VALUE, MAX_COLUMN_COUNT);
    }
  }

  /** Lists the holds that a release before 0.6.0 left. They no longer change. */
  record ListLiveHolds() implements CatalogQuery, CatalogRequest<List<LiveHold>> {}

  /** Lists those of {@code names} that exist, or all datasets if it is null, with empty schemas. */
  record ListSeals(@Nullable List<String> names)
      implements CatalogQuery, CatalogRequest<List<DatasetSeal>> {
    public ListSeals() {
      this(null);
    }
  }

  /**
   * Reads a dataset as a snapshot sealed it, or as its newest seal did if {@code snapshotId} is
   * null.
   */
  record GetSealedDataset(@Nullable ContentHash snapshotId, String name)
      implements CatalogQuery, CatalogRequest<DatasetInfo> {}

  /** Returns those of {@code fileHashes} that the dataset has imported. */
  record FindImportedFiles(String datasetName, List<ContentHash> fileHashes)
      implements CatalogQuery, CatalogRequest<List<ImportedFile>> {
    /** The most that a caller passes: each file has its import's flags, which can have 256 KiB. */
    public static final int MAX_FILE_COUNT = 128;
  }

  /** Lists one page of the files that a dataset has imported since release 0.4.0, in id order. */
  record ListImportedFiles(String datasetName, @Nullable ContentHash afterFileId)
      implements CatalogQuery, CatalogRequest<List<ImportedFile>> {}

  /** Reads the rule of a producer, or else of its dataset, which need not exist. */
  record GetRepeatRule(String datasetName, @Nullable String producerId)
      implements CatalogQuery, CatalogRequest<RepeatRule> {}

  /** Tells whether each id is that of a current or earlier generation. */
  record HasGenerations(List<ContentHash> datasetIds)
      implements CatalogQuery, CatalogRequest<Boolean> {}

  /** Tells whether a dataset can have a record id other than 0. */
  record HasRecordIds(String datasetName) implements CatalogQuery, CatalogRequest<Boolean> {}

  /** Reads the greatest reserved record id that an import stored in a dataset, or 0. */
  record GetMaxImportedId(String datasetName) implements CatalogQuery, CatalogRequest<Long> {}

  /** Reads the attachment whose content has a hash, or fails with {@code NOT_FOUND}. */
  record GetAttachment(ContentHash contentHash)
      implements CatalogQuery, CatalogRequest<StoredAttachment> {}

  /** Reads the wall time of the last log entry. */
  record GetLogTime() implements CatalogQuery, CatalogRequest<Long> {}

  /** Reads which users' tokens are valid. */
  record GetUserTokenEpochs() implements CatalogQuery, CatalogRequest<UserTokenEpochs> {}

  /** Reads who may use a dataset. */
  record GetAccess(String datasetName) implements CatalogQuery, CatalogRequest<DatasetAccess> {}

  /** Lists who may use each dataset, by name. */
  record ListAccess(boolean onlyPrivate)
      implements CatalogQuery, CatalogRequest<List<DatasetAccess>> {}

  /** Sums the segments of each user's datasets. */
  record CountBytesByOwner() implements CatalogQuery, CatalogRequest<OwnerBytes> {}

  /** The bytes of one copy. */
  record OwnerBytes(Map<String, Long> byteCountsByOwner) {}

  /** Lists the snapshot of the revert with {@code idempotencyKey}, if that has been committed. */
  record FindRevert(String datasetName, String idempotencyKey)
      implements CatalogQuery, CatalogRequest<List<Snapshot>> {}

  /** Reads what reverts have dropped. It has no entries unless it is after {@code knownVersion}. */
  record GetRevertedGenerations(long knownVersion)
      implements CatalogQuery, CatalogRequest<RevertedGenerations> {}

  /** Counts a generation's first rows that a revert of release 0.4.0 had dropped. */
  record CountRestoredLegacyRows(ContentHash datasetId)
      implements CatalogQuery, CatalogRequest<Long> {}

  /** Tells whether a dataset was ever reverted or fed, at which release 0.4.0 deleted its hold. */
  record MayHaveLostHold(String datasetName) implements CatalogQuery, CatalogRequest<Boolean> {}

  /**
   * Counts the first rows of a generation that no revert has dropped, or gives {@code
   * Long.MAX_VALUE} if none has followed it. Part of feature level 0.7.
   */
  record CountRetainedRows(String datasetName, int generation)
      implements CatalogQuery, CatalogRequest<Long> {}

  /** Fails as {@link CatalogCommand.CloseDataset} would. */
  record CheckClose(String datasetName) implements CatalogQuery, CatalogRequest<Ack> {}

  /** Reads the content that a revert would restore, or fails as the revert would. */
  record GetRevertTarget(String datasetName, @Nullable ContentHash snapshotId)
      implements CatalogQuery, CatalogRequest<DatasetInfo> {}

  /** Lists one page of the changes before a time, newest first. */
  record ListAuditEntries(long beforeTime)
      implements CatalogQuery, CatalogRequest<List<AuditEntry>> {
    public static final int PAGE_SIZE = 200;
  }

  /** Reads a producer's position. */
  record GetProducer(String datasetName, String producerId)
      implements CatalogQuery, CatalogRequest<ProducerInfo> {}

  /** Reads the result of one of a producer's last 256 batches. */
  record GetAppendResult(String datasetName, String producerId, long sequence)
      implements CatalogQuery, CatalogRequest<AppendResult> {}

  /** Reads a registry entry. */
  record GetEntry(String namespace, String key)
      implements CatalogQuery, CatalogRequest<RegistryEntry> {}

  /** Lists one page of the entries whose keys start with {@code keyPrefix}, in key order. */
  record ListEntries(String namespace, String keyPrefix, @Nullable String afterKey)
      implements CatalogQuery, CatalogRequest<List<RegistryEntry>> {
    public static final int PAGE_SIZE = 1_000;
    private static final int PAGE_BYTE_COUNT = 16 << 20;

    /** Returns whether more entries may follow {@code page}. */
    public static boolean isFullPage(List<RegistryEntry> page) {
      return page.size() >= PAGE_SIZE
          || page.stream().mapToInt(entry -> entry.value().length).sum() >= PAGE_BYTE_COUNT;
    }
  }
}
