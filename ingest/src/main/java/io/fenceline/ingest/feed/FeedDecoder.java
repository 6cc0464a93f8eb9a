package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.KnownTimeRule;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decodes the files of one feed into batches without known times. A column's type is that of the
 * dataset, or else of its first values; until it has one, batches omit it. Not thread-safe.
 */
public final class FeedDecoder {
  private final ReadOptions options;
  private final Set<Schema.Column> knownColumns;

  public FeedDecoder(Schema datasetSchema, ReadOptions options) {
    this.options = options;
    knownColumns = new LinkedHashSet<>(datasetSchema.columns());
  }

  /** Passes the rows of {@code file} to {@code consumer}, in order and in bounded batches. */
  public void decodeFile(SourceFile file, Consumer<RecordBatch> consumer) {
    try (TableReader table = TableReader.open(file, options)) {
      ColumnMapping mapping = ColumnMapping.resolve(table, options);

      var resolver = new SchemaResolver(new Schema(List.copyOf(knownColumns)), options);
      Map<String, Integer> valueIndexes = resolver.addFile(file, mapping);
      List<Integer> selectedIndexes = mapping.listSelectedIndexes();
      for (SourceChunk chunk = table.readChunk(selectedIndexes);
          chunk != null;
          chunk = table.readChunk(selectedIndexes)) {
        resolver.inferTypes(valueIndexes, chunk);
        Schema schema = resolver.buildSchema(null);
        var converter =
            new RecordConverter(
                mapping, valueIndexes, schema, new KnownTimeRule.Arrival(), options);
        RecordBatch batch = converter.convertChunk(chunk, 0);
        if (mapping.recordIdIndex() < 0) {
          Arrays.fill(batch.recordIds(), RecordBatch.NO_RECORD_ID);
        }
        consumer.accept(batch);
        knownColumns.addAll(schema.columns());
      }
    }
  }

  /** Decodes all of {@code file} as one batch, which must have rows and fit the batch limit. */
  public RecordBatch decodeBatch(SourceFile file) {
    List<RecordBatch> parts = new ArrayList<>();
    decodeFile(
        file,
        part -> {
          parts.add(part);
          int maxRowCount = FeedApi.getMaxBatchRowCount(part.schema());
          if (parts.stream().mapToLong(RecordBatch::rowCount).sum() > maxRowCount) {
            throw new FencelineException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s: a batch with these columns has at most %d rows"
                    .formatted(file.name(), maxRowCount));
          }
        });
    if (parts.isEmpty()) {
      throw file.createError("a batch needs at least one row");
    }
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var builder = new RecordBatchBuilder(parts.getLast().schema());
    parts.forEach(builder::addBatch);
    return builder.build();
  }
}
