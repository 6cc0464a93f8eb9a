package io.fenceline.benchmarks.desk;

import picocli.CommandLine.Option;

/** The options that set the size of a {@link DeskHistory}. */
final class HistoryOptions {
  @Option(names = "--instruments", description = "The instruments of the market.")
  private int instrumentCount = 8_000;

  @Option(names = "--trades", description = "The trades in the year that minute flows read.")
  private long tradeCount = 100_000_000;

  DeskHistory createHistory() {
    return new DeskHistory(instrumentCount, tradeCount);
  }
}
