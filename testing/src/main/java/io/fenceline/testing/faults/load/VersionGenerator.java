package io.fenceline.testing.faults.load;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates one writer's records, a quarter of them revisions or deletions. Not thread-safe. */
final class VersionGenerator {
  static final List<String> KEYS = List.of("A", "B", "C", "D", "E", "F");
  private static final int REVISABLE_RECORD_COUNT = 200;

  private final SplittableRandom random;
  private final AtomicLong lastRecordId;
  private final List<Version> recentRecords = new ArrayList<>();

  private final List<Version> oldRecords = new ArrayList<>();
  private final List<String> keys;

  VersionGenerator(SplittableRandom random, AtomicLong lastRecordId) {
    this(random, lastRecordId, KEYS.size());
  }

  VersionGenerator(SplittableRandom random, AtomicLong lastRecordId, int keyCount) {
    keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> index < KEYS.size() ? KEYS.get(index) : "K" + index)
            .toList();
    this.random = random;
    this.lastRecordId = lastRecordId;
  }

  /**
   * Returns a generator with new records for {@link #KEYS} only. Half of its revisions are of this
   * generator's last records, and of some of its own at any age.
   */
  VersionGenerator createSuccessor() {
    var successor = new VersionGenerator(random.split(), lastRecordId);
    successor.oldRecords.addAll(recentRecords);
    return successor;
  }

  /** Keys are skewed. Some records are late, early, or exactly at the end of a bar. */
  Version createRecord(long knownTime) {
    long eventTime =
        knownTime
            - switch (random.nextInt(10)) {
              case 0 -> random.nextLong(5 * Times.SECOND);
              case 1 -> -random.nextLong(Times.SECOND);
              case 2 -> knownTime % (500 * Times.MILLISECOND);
              default -> random.nextLong(50 * Times.MILLISECOND);
            };
    String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
    var version =
        new Version(key, eventTime, lastRecordId.incrementAndGet(), knownTime, false, drawValue());
    recentRecords.add(version);
    if (recentRecords.size() > REVISABLE_RECORD_COUNT) {
      Version oldest = recentRecords.removeFirst();
      if (!oldRecords.isEmpty() && random.nextInt(20) == 0) {
        oldRecords.add(oldest);
      }
    }
    return version;
  }

  Version createVersion(long knownTime) {
    if (recentRecords.isEmpty() || random.nextInt(4) > 0) {
      return createRecord(knownTime);
    }
    List<Version> candidates =
        !oldRecords.isEmpty() && random.nextBoolean() ? oldRecords : recentRecords;
    Version original = candidates.get(random.nextInt(candidates.size()));
    boolean deleted = random.nextInt(4) == 0;
    return new Version(
        original.key(),
        original.eventTime(),
        original.recordId(),
        knownTime,
        deleted,
        deleted ? 0 : drawValue());
  }

  static String formatCsv(List<Version> versions) {
    return versions.stream()
        .map(version ->
            "%s,%s,%s,%s,%s,%s\n"
                .formatted(
                    version.key(),
                    Times.format(version.eventTime()),
                    version.recordId(),
                    Times.format(version.knownTime()),
                    version.deleted(),
                    version.value()))
        .collect(
            Collectors.joining("", "symbol,event_time,record_id,known_time,deleted,value\n", ""));
  }

  private long drawValue() {
    return random.nextLong(1, 1_000_000_000);
  }
}
