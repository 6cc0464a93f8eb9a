package io.fenceline.cli.ingest;

import io.fenceline.cli.ClientCommand;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.market.MarketFiles;
import io.fenceline.market.MarketOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Write a seeded synthetic market as trades.csv, quotes.csv, listing.csv and splits.csv. Needs no cluster.",
    showDefaultValues = true)
public final class GenerateCommand extends ClientCommand {
  private static final double QUOTE_FRACTION = 0.5;
  private static final int MAX_DAY_COUNT = 20_000;

  @Parameters(paramLabel = "DIRECTORY", description = "The output directory.")
  private Path outputDirectory;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "About this many trades and quotes in all.")
  private long rowCount = 200_000;

  @Option(names = "--instruments", paramLabel = "N", description = "The number of instruments.")
  private int instrumentCount = 100;

  @Option(names = "--start", paramLabel = "TIME", description = "The start of trading.")
  private Instant startTime = Instant.parse("2024-01-01T00:00:00Z");

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "The days of trading, around the clock.")
  private int dayCount = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Equal options and seeds give equal files.")
  private long seed = 1;

  @Override
  protected void execute() throws IOException {
    if (rowCount < 1 || dayCount < 1 || dayCount > MAX_DAY_COUNT) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--rows %d must be positive, and --days %d in [1, %d]"
              .formatted(rowCount, dayCount, MAX_DAY_COUNT));
    }
    Duration duration = Duration.ofDays(dayCount);
    long endTime = Times.toNanos(startTime.plus(duration));
    var options =
        new MarketOptions(
            seed,
            instrumentCount,
            (double) rowCount / duration.toSeconds(),
            QUOTE_FRACTION,
            Times.toNanos(startTime),
            endTime - Times.toNanos(startTime));
    for (Path file : MarketFiles.writeFiles(options, outputDirectory).values()) {
      printLine(file.toString());
    }
    printStatus(
        "Import listing.csv and splits.csv with --sparse, or seal with --frontier "
            + Times.format(endTime));
  }
}
