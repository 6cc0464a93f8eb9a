package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Checks the engine on random flows and data. The system properties {@code fenceline.firstSeed} and
 * {@code fenceline.seedCount} select the cases.
 */
class EnginePropertyTest {
  private static final long FIRST_SEED = Long.getLong("fenceline.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("fenceline.seedCount", 100);

  @Test
  void agreesWithTheReferenceEvaluator() {
    checkCases(
        Precision.QUANTIZED,
        test -> {
          List<WindowRows> expected =
              new ReferenceEvaluator(test.plan(), test.catalog().datasets())
                  .evaluateWindows(test.getWindows());

          Conformance.assertWindowsAgree(
              expected,
              Driver.BATCH.computeRows(
                  test.plan(), test.catalog(), test.getWindows(), test.random()));
        });
  }

  @Test
  void hashesAreEqualAcrossDriversTaskSplitsAndStartPoints() {
    checkCases(
        Precision.FULL,
        test -> {
          List<ContentHash> expected = test.computeBatchHashes();
          for (Driver driver : Driver.values()) {
            List<ContentHash> actual = new ArrayList<>();
            long end = test.getWindows().end();
            for (long start = test.getWindows().start(); start < end; ) {
              var task = new WindowRange(start, test.random().nextLong(start, end) + 1);
              actual.addAll(test.computeHashes(driver, test.catalog(), task));
              start = task.end();
            }
            assertEqualHashes(driver, expected, actual);
          }
        });
  }

  @Test
  void nothingKnownAfterAnAsOfTimeChangesAHashUpToIt() {
    checkCases(
        Precision.FULL,
        test -> {
          WindowRange windows = test.getWindows();
          int unchangedCount = 1 + test.random().nextInt((int) windows.getWindowCount());
          TestCatalog changed =
              changeFuture(
                  test,
                  test.plan().getSchedule().getAsOfTime(windows.start() + unchangedCount - 1));
          List<ContentHash> expected = test.computeBatchHashes().subList(0, unchangedCount);
          for (Driver driver : Driver.values()) {
            assertEqualHashes(
                driver,
                expected,
                test.computeHashes(driver, changed, windows).subList(0, unchangedCount));
          }
        });
  }

  @Test
  void keysWithoutVisibleRecordsChangeNoHash() {
    checkCases(
        Precision.FULL,
        test -> {
          TestCatalog padded =
              test.catalog()
                  .mapVersions(dataset -> {
                    List<RecordVersion> versions = new ArrayList<>(dataset.versions());
                    for (RecordVersion copied : dataset.versions().stream().limit(100).toList()) {
                      for (boolean deleted : List.of(false, true)) {
                        versions.add(
                            new RecordVersion(
                                copied.key() + "@" + copied.eventTime(),
                                copied.eventTime(),
                                0,
                                copied.knownTime(),
                                deleted,
                                copied.values()));
                      }
                    }
                    return versions;
                  });
          List<ContentHash> expected = test.computeBatchHashes();
          for (Driver driver : Driver.values()) {
            assertEqualHashes(
                driver, expected, test.computeHashes(driver, padded, test.getWindows()));
          }
        });
  }

  /**
   * After {@code time}: drops versions, revises and cancels old records, and adds records and keys.
   */
  private static TestCatalog changeFuture(GeneratedCase test, long time) {
    SplittableRandom random = test.random();
    TestCatalog additions =
        new DataGenerator(random, Precision.FULL)
            .generateCatalog(List.of("SPY", "NA", "ABSENT", "0", "NEW"));
    return test.catalog()
        .mapVersions(dataset -> {
          List<RecordVersion> versions = new ArrayList<>(dataset.versions());
          versions.removeIf(version -> version.knownTime() > time && random.nextBoolean());
          for (RecordVersion added : additions.getDataset(dataset.name()).versions()) {
            RecordVersion identity =
                random.nextBoolean()
                    ? added
                    : dataset.versions().get(random.nextInt(dataset.versions().size()));
            versions.add(
                new RecordVersion(
                    identity.key(),
                    identity.eventTime(),
                    identity.recordId(),
                    Math.max(time + 1, added.knownTime()),
                    random.nextInt(4) == 0,
                    added.values()));
          }
          return versions;
        });
  }

  private static void assertEqualHashes(
      Driver driver, List<ContentHash> expected, List<ContentHash> actual) {
    assertThat(Arrays.mismatch(expected.toArray(), actual.toArray()))
        .as("index of the first window that differs with driver=%s", driver)
        .isEqualTo(-1);
  }

  private static void checkCases(Precision precision, Consumer<GeneratedCase> property) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed -> {
          GeneratedCase test = GeneratedCase.generate(seed, precision);
          try {
            property.accept(test);
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(e + "\n" + test, e);
          }
        });
  }
}
