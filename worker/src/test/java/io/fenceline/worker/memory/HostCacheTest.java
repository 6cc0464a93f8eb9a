package io.fenceline.worker.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.DiskSpace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each cache stands for a worker. One that is no longer called is paused or killed. */
@EnabledOnOs(OS.LINUX)
class HostCacheTest {
  private static final int FILE_BYTE_COUNT = 64 << 10;
  private static final int MAX_FILE_COUNT = 16;

  @TempDir Path root;
  private Path directory;
  private DiskSpace space = TestHostCaches.AMPLE_SPACE;
  private long nowMillis = System.currentTimeMillis();
  private int workerCount;
  private boolean hasOtherHosts;

  @BeforeEach
  void resolveDirectory() {
    directory = root.resolve("fenceline-cache-" + "a".repeat(32));
  }

  @Test
  void sharesFilesWithRunningAndLaterWorkers() {
    HostCache running = openCache();
    writeFile(openCache(), 1);

    assertThat(readFile(running, 1)).isEqualTo(createContent(1));
    assertThat(readFile(openCache(), 1)).isEqualTo(createContent(1));
    assertThat(running.isSharedWith(2)).isTrue();
    assertThat(running.isSharedWith(9)).isFalse();
  }

  @Test
  void keepsAllWorkersFilesWithinOneLimitAndEvictsTheIdleOnes() {
    HostCache first = openCache();
    HostCache second = openCache();
    writeFile(first, 0);
    for (int index = 1; index < 4 * MAX_FILE_COUNT; index++) {
      assertThat(writeFile(index % 2 == 0 ? first : second, index)).isNotNull();
      second.findFile(createKey(0));
      advanceTime(1_000, first, second);
      assertThat(countFiles()).isLessThanOrEqualTo(MAX_FILE_COUNT);
    }

    assertThat(first.containsFile(createKey(0))).isTrue();
    assertThat(first.containsFile(createKey(1))).isFalse();
  }

  @Test
  void keepsCostlyFileOverNewerCheapOnes() {
    HostCache cache = openCache();
    cache.writeFile(createKey(0), MemorySegment.ofArray(createContent(0)), 100);
    for (int index = 1; index < 2 * MAX_FILE_COUNT; index++) {
      writeFile(cache, index);
      advanceTime(1_000, cache);
    }

    assertThat(cache.containsFile(createKey(0))).isTrue();
    assertThat(cache.containsFile(createKey(1))).isFalse();
  }

  @Test
  void pausedWorkerLosesItsLeasesButStillReadsItsFiles() {
    HostCache paused = openCache();
    HostCache running = openCache();
    HostFile pinned = writeFile(paused, 0);
    paused.pinFile(pinned);
    IntStream.range(1, MAX_FILE_COUNT).forEach(index -> paused.pinFile(writeFile(paused, index)));
    advanceTime(1, paused, running);
    IntStream.range(100, 200).forEach(index -> writeFile(running, index));
    assertThat(running.containsFile(createKey(0))).isTrue();

    advanceTime(2 * HostFile.LEASE_MILLIS, running);
    for (int index = 200; index < 200 + MAX_FILE_COUNT; index++) {
      writeFile(running, index);
      advanceTime(1_000, running);
    }

    assertThat(running.containsFile(createKey(0))).isFalse();
    assertThat(pinned.isIntact()).isTrue();
    assertThat(pinned.getMemory().toArray(JAVA_BYTE)).isEqualTo(createContent(0));
  }

  @Test
  void refusesFileWhenPinnedOnesExceedTheLimitByAQuarter() {
    HostCache cache = openCache();
    for (int index = 0; index < MAX_FILE_COUNT * 5 / 4; index++) {
      cache.pinFile(writeFile(cache, index));
    }

    assertThat(writeFile(cache, 99)).isNull();
    assertThat(cache.isOverfull()).isTrue();
  }

  @Test
  void keepsOnlyItsWorkingSetAboveAQuarterOfTheLimit() {
    HostCache cache = openCache();
    IntStream.range(0, 12).forEach(index -> writeFile(cache, index));

    for (int step = 0; step < 4; step++) {
      IntStream.range(0, 6).forEach(index -> cache.findFile(createKey(index)));
      advanceTime(HostFileIndex.WORKING_SET_MILLIS / 2, cache);
    }
    assertThat(countFiles()).isEqualTo(6);
    assertThat(IntStream.range(0, 6)).allMatch(index -> cache.containsFile(createKey(index)));

    advanceTime(2 * HostFileIndex.WORKING_SET_MILLIS, cache);
    assertThat(countFiles()).isEqualTo(MAX_FILE_COUNT / 4);
  }

  @Test
  void keepsIdleFilesUpToTheLimitIfTheClusterHasOtherHosts() {
    hasOtherHosts = true;
    HostCache cache = openCache();
    IntStream.range(0, 12).forEach(index -> writeFile(cache, index));

    advanceTime(4 * HostFileIndex.WORKING_SET_MILLIS, cache);

    assertThat(countFiles()).isEqualTo(12);
  }

  @Test
  void keepsBlocksThatWereComputedAgainUntilTheyExpire() {
    HostCache first = openCache();
    HostCache second = openCache();
    for (int round = 0; round < 3; round++) {
      IntStream.range(0, 12).forEach(index -> writeFile(first, index));
      advanceTime(1, first, second);
      advanceTime(1, first, second);
      advanceTime(2 * HostFileIndex.WORKING_SET_MILLIS, first, second);
    }
    assertThat(countFiles()).isEqualTo(12);

    advanceTime(HostFileIndex.EXPIRY_MILLIS, first, second);
    assertThat(countFiles()).isZero();
  }

  @Test
  void shrinksWhenTheHostIsShortOfMemory() {
    HostCache cache = openCache();
    IntStream.range(0, 10).forEach(index -> writeFile(cache, index));

    space = new DiskSpace(100L * FILE_BYTE_COUNT, 4L * FILE_BYTE_COUNT);
    advanceTime(1_000, cache);

    assertThat(countFiles()).isLessThanOrEqualTo(4);
  }

  @Test
  void readerNoticesChangeAlsoAfterAnotherWorkerHasReplacedTheFile() throws IOException {
    HostFile checkedEarly = writeFile(openCache(), 1);
    HostFile checkedLate = openCache().findFile(createKey(1));
    flipBit(1);
    assertThat(checkedEarly.isIntact()).isFalse();

    HostCache other = openCache();
    assertThat(other.findFile(createKey(1))).isNull();
    writeFile(other, 1);

    assertThat(checkedLate.isIntact()).isFalse();
    assertThat(readFile(openCache(), 1)).isEqualTo(createContent(1));
  }

  @Test
  void readerSurvivesTruncationAndDeletionOfItsFile() throws IOException {
    HostFile file = writeFile(openCache(), 1);

    Files.write(getPath(1), new byte[10]);
    Files.delete(getPath(1));

    assertThat(file.isIntact()).isFalse();
  }

  @Test
  void discardsDamageThatLeftTheModificationTimeAndFilesUnderAnotherName() throws IOException {
    HostCache writer = openCache();
    writeFile(writer, 1);
    writeFile(writer, 2);
    FileTime time = Files.getLastModifiedTime(getPath(1));
    flipBit(1);
    Files.setLastModifiedTime(getPath(1), time);
    Files.move(getPath(2), getPath(3));

    assertThat(openCache().findFile(createKey(1))).isNull();
    assertThat(openCache().findFile(createKey(3))).isNull();
    assertThat(countFiles()).isZero();
  }

  @Test
  void createsItsDirectoryAgainAfterItsDeletion() {
    HostCache cache = openCache();
    HostFile file = writeFile(cache, 1);

    HostDirectory.deleteDirectory(directory);
    advanceTime(1, cache);

    assertThat(file.isIntact()).isTrue();
    assertThat(writeFile(cache, 2)).isNotNull();
    assertThat(getPath(2)).exists();
  }

  @Test
  void ignoresDirectoryThatOthersCanAccessAndLinks() throws IOException {
    writeFile(openCache(), 1);
    Path target = directory;
    directory = Files.createSymbolicLink(root.resolve("link"), target);
    assertThat(openCache().findFile(createKey(1))).isNull();

    directory = target;
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(openCache().findFile(createKey(1))).isNull();
    assertThat(writeFile(openCache(), 2)).isNull();
  }

  @Test
  void lastWorkerThatStopsDeletesTheDirectory() {
    HostCache first = openCache();
    HostCache second = openCache();
    writeFile(first, 1);

    first.close();
    assertThat(readFile(second, 1)).isEqualTo(createContent(1));
    second.close();

    assertThat(directory).doesNotExist();
  }

  @Test
  void deletesWhatKilledWorkersOfAnyClusterHaveLeft() throws IOException {
    writeFile(openCache(), 1);
    Path abandoned = directory;
    Path unrelated = Files.createDirectory(root.resolve("fenceline-cache-data"));
    Files.setPosixFilePermissions(unrelated, Files.getPosixFilePermissions(abandoned));
    directory = root.resolve("fenceline-cache-" + "b".repeat(32));
    HostCache running = openCache();
    Path partial = Files.writeString(directory.resolve(HostFile.PARTIAL_PREFIX + 1), "x");
    advanceTime(10_000, running);
    assertThat(abandoned).exists();

    advanceTime(2 * HostDirectory.MARKER_TIMEOUT.toMillis(), running);

    assertThat(abandoned).doesNotExist();
    assertThat(partial).doesNotExist();
    assertThat(unrelated).exists();
    assertThat(running.isSharedWith(2)).isTrue();
  }

  private HostCache openCache() {
    return new HostCache(
        new HostCache.Settings(
            directory,
            MAX_FILE_COUNT * FILE_BYTE_COUNT,
            ++workerCount,
            () -> space,
            () -> nowMillis,
            hasOtherHosts));
  }

  private void advanceTime(long millis, HostCache... runningCaches) {
    nowMillis += millis;
    for (HostCache cache : runningCaches) {
      cache.maintainFiles();
    }
  }

  private int countFiles() {
    return directory.toFile().list((_, name) -> name.startsWith("BLOCK")).length;
  }

  private Path getPath(int index) {
    return directory.resolve(createKey(index).getHostFileName());
  }

  private void flipBit(int index) throws IOException {
    try (var file = new RandomAccessFile(getPath(index).toFile(), "rw")) {
      file.write(createContent(index)[0] ^ 1);
    }
  }

  private static HostFile writeFile(HostCache cache, int index) {
    return cache.writeFile(createKey(index), MemorySegment.ofArray(createContent(index)), 1);
  }

  private static byte[] readFile(HostCache cache, int index) {
    return cache.findFile(createKey(index)).getMemory().toArray(JAVA_BYTE);
  }

  private static byte[] createContent(int index) {
    byte[] bytes = new byte[FILE_BYTE_COUNT - Long.BYTES];
    new SplittableRandom(index).nextBytes(bytes);
    return bytes;
  }

  private static CacheKey createKey(int index) {
    return new CacheKey(CacheKey.Kind.BLOCK, ContentHash.of("block " + index));
  }
}
