package io.fenceline.benchmarks.api;

import io.fenceline.testing.cluster.TestCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One price for each key and minute, and a flow with one row for each.
 *
 * @param batchFiles the rows of {@code csvFile} in parts that fit a feed batch
 */
record Workload(int keyCount, int windowCount, Path flowFile, Path csvFile, List<Path> batchFiles) {
  static final String DATASET = "prices";

  private static final String HEADER = "symbol,event_time,known_time,record_id,price\n";
  private static final int BATCH_ROW_COUNT = 250_000;
  private static final Instant START_TIME = Instant.parse("2024-01-02T00:00:00Z");
  private static final String FLOW =
      """
      flow interfaces
      input prices
      bar 1m
      param n = 0
      output shifted = last(prices.price) + n
      output inverse = 1 / shifted
      """;

  static Workload writeFiles(TestCluster cluster, int keyCount, int windowCount)
      throws IOException {
    Path csvFile = cluster.writeFile("prices.csv", "");
    var batchFiles = new ArrayList<Path>();
    int rowCount = keyCount * windowCount;
    try (BufferedWriter output = Files.newBufferedWriter(csvFile)) {
      output.write(HEADER);
      for (int row = 0; row < rowCount; row += BATCH_ROW_COUNT) {
        String rows = formatRows(keyCount, row, Math.min(rowCount, row + BATCH_ROW_COUNT));
        output.write(rows);
        batchFiles.add(cluster.writeFile("batch-" + row + ".csv", HEADER + rows));
      }
    }
    return new Workload(
        keyCount, windowCount, cluster.writeFile("interfaces.flow", FLOW), csvFile, batchFiles);
  }

  Instant getEndTime() {
    return START_TIME.plusSeconds(60L * windowCount);
  }

  long getRowCount() {
    return (long) keyCount * windowCount;
  }

  private static String formatRows(int keyCount, int fromRow, int toRow) {
    var random = new SplittableRandom(fromRow);
    var text = new StringBuilder();
    for (int row = fromRow; row < toRow; row++) {
      Instant time =
          START_TIME.plusNanos(60_000_000_000L / keyCount * row + random.nextInt(1, 1_000));
      double price = random.nextInt(100, 100_000) / 100.0;
      text.append("S" + row % keyCount + "," + time + "," + time + "," + row + "," + price + "\n");
    }
    return text.toString();
  }
}
