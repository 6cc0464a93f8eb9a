package io.fenceline.worker.memory;

import java.io.IOException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * One worker's view of the files of a {@link HostCache}, from which it evicts. The directory is the
 * only shared state, so no worker waits for another. Not thread-safe.
 */
final class HostFileIndex {
  /** Linux allows a process 65,530 mappings by default. */
  private static final int MAX_FILE_COUNT = 20_000;

  /** An eviction examines every file, so it frees this fraction of the limit at once. */
  private static final int EVICTION_DIVISOR = 16;

  private static final int PAGE_BYTE_COUNT = 4096;

  // The idle times of a file of weight 1.
  static final long WORKING_SET_MILLIS = 15_000;
  static final long EXPIRY_MILLIS = 3_600_000;

  private record Candidate(String name, double weightedIdleMillis) {}

  private final Map<String, Long> byteCountsByName = new HashMap<>();
  private final SequencedSet<String> deletedBlockNames = new LinkedHashSet<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  boolean containsFile(String name) {
    return byteCountsByName.containsKey(name);
  }

  /** Lists the directory, and deletes the markers and partial files that dead workers have left. */
  void readDirectory(HostDirectory directory, long nowMillis) throws IOException {
    Set<String> names = new HashSet<>();
    for (String name : directory.listNames()) {
      BasicFileAttributes attributes = containsFile(name) ? null : directory.findAttributes(name);
      if (attributes == null) {
        names.add(name);
      } else if (!HostDirectory.isMarker(name) && !name.startsWith(HostFile.PARTIAL_PREFIX)) {
        names.add(name);
        byteCountsByName.put(
            name, Math.ceilDiv(attributes.size(), PAGE_BYTE_COUNT) * PAGE_BYTE_COUNT);
      } else if (nowMillis - attributes.lastAccessTime().toMillis()
          > HostDirectory.MARKER_TIMEOUT.toMillis()) {
        directory.deleteFile(name);
      }
    }
    byteCountsByName.keySet().stream()
        .filter(name -> !names.contains(name))
        .toList()
        .forEach(this::forgetFile);
    byteCount = byteCountsByName.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * If the files exceed {@code maxByteCount}, deletes those with the greatest idle time for their
   * weight. It spares the files that a worker has leased.
   */
  void evictFiles(HostDirectory directory, long maxByteCount, long nowMillis) {
    if (fitsLimits(maxByteCount, MAX_FILE_COUNT)) {
      return;
    }
    for (Candidate candidate : listCandidates(directory, nowMillis)) {
      if (fitsLimits(
          maxByteCount - maxByteCount / EVICTION_DIVISOR,
          MAX_FILE_COUNT - MAX_FILE_COUNT / EVICTION_DIVISOR)) {
        return;
      }
      deleteFile(directory, candidate.name);
    }
  }

  /**
   * Deletes the files that have long been idle, and those outside the working set while the files
   * exceed {@code softByteCount}. A block that was deleted and computed again belongs to that set.
   */
  void expireFiles(HostDirectory directory, long softByteCount, long nowMillis) {
    for (Candidate candidate : listCandidates(directory, nowMillis)) {
      boolean isOutsideWorkingSet =
          candidate.weightedIdleMillis > WORKING_SET_MILLIS
              && !deletedBlockNames.contains(candidate.name);
      if (candidate.weightedIdleMillis > EXPIRY_MILLIS
          || (isOutsideWorkingSet && byteCount > softByteCount)) {
        deleteFile(directory, candidate.name);
      }
    }
  }

  /** Returns the files that no worker has leased, with the greatest weighted idle time first. */
  private List<Candidate> listCandidates(HostDirectory directory, long nowMillis) {
    List<Candidate> candidates = new ArrayList<>();
    for (String name : byteCountsByName.keySet()) {
      BasicFileAttributes attributes = directory.findAttributes(name);
      long idleMillis =
          attributes == null ? Long.MAX_VALUE : nowMillis - attributes.lastAccessTime().toMillis();
      double weight = attributes == null ? 0 : HostFile.readWeight(attributes);
      // A longer lease dates from before a step of the clock.
      if (idleMillis >= 0 || idleMillis < -2 * HostFile.LEASE_MILLIS) {
        candidates.add(new Candidate(name, (Math.abs(idleMillis) + 1.0) / weight));
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::weightedIdleMillis).reversed());
    return candidates;
  }

  private void deleteFile(HostDirectory directory, String name) {
    directory.deleteFile(name);
    forgetFile(name);
  }

  private void forgetFile(String name) {
    byteCount -= byteCountsByName.getOrDefault(name, 0L);
    byteCountsByName.remove(name);
    if (name.startsWith(CacheKey.Kind.BLOCK.name())) {
      deletedBlockNames.addLast(name);
      if (deletedBlockNames.size() > MAX_FILE_COUNT) {
        deletedBlockNames.removeFirst();
      }
    }
  }

  private boolean fitsLimits(long maxByteCount, int maxFileCount) {
    return byteCount <= maxByteCount && byteCountsByName.size() <= maxFileCount;
  }
}
