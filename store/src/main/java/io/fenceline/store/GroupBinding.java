package io.fenceline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store remembers of one group: the history that its blobs belong to. Another history
 * reissues the blobs' fence tokens, and would declare them dead. Only the getters are thread-safe.
 */
final class GroupBinding {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupBinding.class);
  private static final Pattern CONTENT =
      Pattern.compile(
          "((\\d{1,19}) (\\d{1,19}) (\\d{1,19}) (\\d{1,18}) (\\d{1,18}) (\\d{1,18}) (\\d{1,19})\n)\\1");

  private final GroupId groupId;
  private final Path file;
  private final AtomicLong maxRemovedToken = new AtomicLong();
  private final BooleanSupplier areAllVerified;
  private long maxFenceToken;
  private long historyId;
  private long restoreId;
  private long branchId;
  private long sharedBranchId;
  private boolean isSaved = true;
  private volatile boolean isVerified;

  /**
   * Reads the group's file, which holds its line twice. A corrupt one counts as missing.
   *
   * @param maxFenceToken the greatest token of the group's blobs on the disk, or 0
   * @param areAllVerified whether every group is verified. Until then the file is not written,
   *     because a group without blobs accepts any history
   */
  GroupBinding(
      Path dataDirectory, GroupId groupId, long maxFenceToken, BooleanSupplier areAllVerified)
      throws IOException {
    this.areAllVerified = areAllVerified;
    this.groupId = groupId;
    this.maxFenceToken = maxFenceToken;
    file = dataDirectory.resolve(groupId + ".history");
    Matcher fields = CONTENT.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    if (fields.matches()) {
      historyId = Long.parseUnsignedLong(fields.group(2));
      branchId = Long.parseUnsignedLong(fields.group(3));
      sharedBranchId = Long.parseUnsignedLong(fields.group(4));
      restoreId = Long.parseUnsignedLong(fields.group(8));
      this.maxFenceToken = Math.max(maxFenceToken, Long.parseLong(fields.group(7)));
      isSaved = this.maxFenceToken == Long.parseLong(fields.group(7));
    }
  }

  /** Remembers the token of a blob that leaves the disk, as in a move. Thread-safe. */
  void recordRemovedToken(long fenceToken) {
    maxRemovedToken.accumulateAndGet(fenceToken, Math::max);
  }

  /**
   * Returns the last branch in which this store has seen several voters, if {@code status} is from
   * the same history and restore, but lacks it.
   */
  OptionalLong findMissingBranch(GroupStatus status) {
    return status.history().getHistoryId() == historyId
            && status.restoreId() == restoreId
            && !continuesBranch(status, sharedBranchId)
        ? OptionalLong.of(sharedBranchId)
        : OptionalLong.empty();
  }

  /** Returns whether this process has accepted a status. */
  boolean isVerified() {
    return isVerified;
  }

  /** Records {@code status} and returns true, unless it is from another history. */
  boolean acceptStatus(GroupStatus status) {
    long actualId = status.history().getHistoryId();
    long nextToken = status.history().nextTokens().getLast();
    // A forced recovery can lose the entry that assigned the id.
    boolean isSameHistory =
        historyId == 0
            || actualId == historyId
            || (actualId > historyId && status.history().hasIdFromRecovery());
    boolean isSameRestore = restoreId == 0 || restoreId == status.restoreId();
    if (!isSameHistory || !isSameRestore || maxFenceToken >= nextToken) {
      LOGGER.error(
          "The coordinators have another history or restore of {} than this store: historyId={} and nextToken={}, but {} has historyId={}, and a blob has fenceToken={}. Start the coordinators with their current data directories, or restore a backup into a new cluster",
          groupId,
          actualId,
          nextToken,
          file,
          historyId,
          maxFenceToken);
      return false;
    }
    if (!continuesBranch(status, branchId)) {
      LOGGER.error(
          "The coordinators have another history of {} than this store, which has branchId={}: one of them has led alone from an old copy of its disk. Start that coordinator, and the stores that ran with it, on new, empty directories, and keep the old ones. If it is the only one, start it on its current disk or restore a backup",
          groupId,
          branchId);
      return false;
    }
    recordBranch(status, status.voterCount() > 1);
    long removedToken = Math.min(maxRemovedToken.get(), nextToken - 1);
    isSaved &= actualId == historyId && removedToken <= maxFenceToken;
    maxFenceToken = Math.max(maxFenceToken, removedToken);
    historyId = actualId;
    restoreId = status.restoreId();
    isVerified = true;
    if (!isSaved && areAllVerified.getAsBoolean()) {
      writeFile();
    }
    return true;
  }

  /** A later forced recovery can lose a branch. Its first token is a wall time in microseconds. */
  private static boolean continuesBranch(GroupStatus status, long expectedId) {
    return expectedId == 0
        || status.branchIds().contains(expectedId)
        || status.history().firstTokens().stream().anyMatch(token -> token > expectedId / 1_000);
  }

  private void recordBranch(GroupStatus status, boolean hasSeveralVoters) {
    long lastId = status.branchIds().isEmpty() ? 0 : status.branchIds().getLast();
    long sharedId = hasSeveralVoters ? lastId : sharedBranchId;
    isSaved &= lastId == branchId && sharedId == sharedBranchId;
    branchId = lastId;
    sharedBranchId = sharedId;
  }

  /** The zeros take the place of a log position that release 0.5.0 stored. */
  private void writeFile() {
    String line =
        LongStream.of(historyId, branchId, sharedBranchId, 0, 0, maxFenceToken, restoreId)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(" ", "", "\n"));
    try {
      DurableFiles.writeAtomically(file, line.repeat(2).getBytes(ISO_8859_1));
      isSaved = true;
    } catch (IOException e) {
      // A full disk must not stop garbage collection. The next status repeats the write.
      LOGGER.warn("Cannot write {}: {}", file, e.toString());
      isSaved = false;
    }
  }
}
