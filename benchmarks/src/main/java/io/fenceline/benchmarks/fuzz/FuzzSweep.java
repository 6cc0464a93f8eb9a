package io.fenceline.benchmarks.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.testing.fuzz.FlowCases;
import io.fenceline.testing.fuzz.FuzzCase;
import io.fenceline.testing.fuzz.Fuzzer;
import io.fenceline.testing.fuzz.ReaderCases;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/**
 * Fuzzes the file readers or the flow compiler on one thread, for a time. The first cases of each
 * kind of finding are saved with their input. After a crash of the JVM, the file TARGET.seed holds
 * the seed that caused it. A duration of 0 runs one seed.
 */
public final class FuzzSweep {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int SAVED_CASES_PER_KIND = 3;

  private FuzzSweep() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 4 || !arguments[0].matches("readers|flows")) {
      System.err.println(
          "Usage: bin/benchmark FuzzSweep readers|flows FIRST_SEED SECONDS OUTPUT_DIRECTORY");
      System.exit(2);
    }
    String target = arguments[0];
    LongFunction<FuzzCase> cases =
        target.equals("flows")
            ? new FlowCases()::createCase
            : new ReaderCases(Path.of(System.getProperty("fenceline.root")))::createCase;
    long firstSeed = Long.parseLong(arguments[1]);
    long endNanos = System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[2])).toNanos();
    Path directory = Files.createDirectories(Path.of(arguments[3]));
    Map<String, Integer> countsByKind = new TreeMap<>();
    try (var fuzzer = new Fuzzer(TIMEOUT);
        var seedFile = new RandomAccessFile(directory.resolve(target + ".seed").toFile(), "rw")) {
      long seed = firstSeed;
      boolean isHanging;
      do {
        seedFile.seek(0);
        seedFile.write("%-20d\n".formatted(seed).getBytes(UTF_8));
        FuzzCase fuzzCase = cases.apply(seed);
        Optional<Throwable> finding = fuzzer.runCase(fuzzCase);
        if (finding.isPresent()
            && countsByKind.merge(describeKind(finding.get()), 1, Integer::sum)
                <= SAVED_CASES_PER_KIND) {
          saveFinding(directory, target + "-" + seed, fuzzCase, finding.get());
        }
        // The abandoned thread would occupy a core for the rest of the sweep.
        isHanging = finding.orElse(null) instanceof TimeoutException;
        seed++;
      } while (!isHanging && System.nanoTime() < endNanos);
      System.out.printf("%d cases, %d accepted%n", seed - firstSeed, fuzzer.getAcceptedCount());
    }
    countsByKind.forEach((kind, count) -> System.out.printf("%d findings: %s%n", count, kind));
    System.exit(countsByKind.isEmpty() ? 0 : 1);
  }

  /** Names the exception's class, and where its root cause passed the project's code. */
  private static String describeKind(Throwable finding) {
    Throwable cause = finding;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return finding.getClass().getSimpleName()
        + Arrays.stream(cause.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.fenceline."))
            .findFirst()
            .map(frame -> " at " + frame)
            .orElse("");
  }

  private static void saveFinding(Path directory, String name, FuzzCase fuzzCase, Throwable finding)
      throws IOException {
    System.out.printf("%s: %s%n", name, describeKind(finding));
    Files.write(directory.resolve(name + ".input"), fuzzCase.input());
    try (var report = new PrintWriter(directory.resolve(name + ".txt").toFile(), UTF_8)) {
      report.println(fuzzCase.description());
      finding.printStackTrace(report);
    }
  }
}
