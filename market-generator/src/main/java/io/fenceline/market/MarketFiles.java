package io.fenceline.market;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a generated market as one CSV file a dataset, with the default column names. */
public final class MarketFiles {
  private static final int EVENTS_PER_STEP = 100_000;

  private MarketFiles() {}

  /** Writes the versions known within the market's duration. No existing file is replaced. */
  public static Map<MarketDataset, Path> writeFiles(MarketOptions options, Path directory)
      throws IOException {
    Files.createDirectories(directory);
    Map<MarketDataset, Path> files = new EnumMap<>(MarketDataset.class);
    for (MarketDataset dataset : MarketDataset.values()) {
      Path file = directory.resolve(dataset.getDatasetName() + ".csv");
      if (Files.exists(file)) {
        throw new FencelineException(ErrorCode.ALREADY_EXISTS, file + " already exists");
      }
      files.put(dataset, file);
    }
    for (Map.Entry<MarketDataset, Path> entry : files.entrySet()) {
      Files.writeString(entry.getValue(), formatHeader(entry.getKey().getSchema()));
    }
    var generator = new MarketGenerator(options);
    long endTime = Math.addExact(options.startTime(), options.duration());
    long step = (long) (EVENTS_PER_STEP / options.eventRate() * Times.SECOND);
    long time = options.startTime();
    while (time < endTime) {
      time += Math.min(step, endTime - time);
      for (var entry : generator.generateThrough(time).entrySet()) {
        Files.writeString(
            files.get(entry.getKey()), formatRows(entry.getValue()), StandardOpenOption.APPEND);
      }
    }
    return files;
  }

  private static String formatHeader(Schema schema) {
    return Stream.concat(
            ReadOptions.DEFAULT_NAMES.stream(), schema.columns().stream().map(Schema.Column::name))
        .collect(Collectors.joining(",", "", "\n"));
  }

  /** Generated values are never null and need no quotes. */
  private static CharSequence formatRows(RecordBatch batch) {
    var text = new StringBuilder();
    for (int row = 0; row < batch.rowCount(); row++) {
      text.append(batch.getKey(row));
      text.append(',').append(Times.format(batch.eventTimes()[row]));
      text.append(',').append(Times.format(batch.knownTimes()[row]));
      text.append(',').append(batch.recordIds()[row]);
      text.append(',').append(batch.deleted()[row]);
      for (ValueColumn column : batch.columns()) {
        text.append(',').append(column.getValue(row));
      }
      text.append('\n');
    }
    return text;
  }
}
