package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.protobuf.Message;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies each file of a downloaded snapshot before that replaces the replica's own. One damaged
 * disk would otherwise destroy the state of every replica that copies from it.
 */
public final class VerifyingSnapshotStorage extends LocalSnapshotStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifyingSnapshotStorage.class);

  private final RaftOptions options;
  private final AtomicLong rejectedFileCount = new AtomicLong();

  /** JRaft runs one download at a time, and starts it before it returns the copier. */
  private volatile CompletableFuture<SnapshotCopier> currentCopier = new CompletableFuture<>();

  public VerifyingSnapshotStorage(Path directory, RaftOptions options) {
    super(directory.toString(), null, options);
    this.options = options;
  }

  public long getRejectedFileCount() {
    return rejectedFileCount.get();
  }

  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
    var result = new CompletableFuture<SnapshotCopier>();
    currentCopier = result;
    SnapshotCopier copier = super.startToCopyFrom(uri, copierOptions);
    result.complete(copier);
    return copier;
  }

  /** JRaft calls this for the replica's own snapshots. */
  @Override
  public SnapshotWriter create() {
    return super.create(true);
  }

  /** JRaft calls this for downloads. */
  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    SnapshotWriter plainWriter = super.create(fromEmpty);
    if (plainWriter == null) {
      return null;
    }
    var writer = new DownloadWriter(plainWriter.getPath());
    return writer.init(null) ? writer : null;
  }

  /** A refused file fails the download, which the sender repeats. */
  private final class DownloadWriter extends LocalSnapshotWriter {
    private SnapshotMeta snapshotMeta = SnapshotMeta.getDefaultInstance();

    DownloadWriter(String path) {
      super(path, VerifyingSnapshotStorage.this, options);
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      snapshotMeta = meta;
      return super.saveMeta(meta);
    }

    @Override
    public boolean addFile(String fileName, Message fileMeta) {
      try {
        RaftSnapshots.verifyDownloadedFile(
            snapshotMeta,
            LocalSnapshotPbMeta.File.newBuilder()
                .setName(fileName)
                .setMeta((LocalFileMeta) fileMeta)
                .build(),
            Path.of(getPath()));
      } catch (StorageException | UncheckedIOException e) {
        if (Long.bitCount(rejectedFileCount.incrementAndGet()) == 1) {
          LOGGER.error("Refused a downloaded snapshot: {}", e.getMessage());
        }
        // Returning false would report a failure of the local disk, which stops the replica.
        currentCopier
            .join()
            .setError(RaftError.EINVAL, "The snapshot's file %s is damaged", fileName);
      }
      return super.addFile(fileName, fileMeta);
    }
  }
}
