package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.KeySketch;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.raft.state.LogTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A summary of everything that was appended to a dataset. */
record DatasetContent(
    Schema schema,
    ContentHash chainHead,
    DatasetStatistics statistics,
    @Nullable Long assumedKnownDelayNanos,
    @Nullable KeySketch keySketch) {
  static final DatasetContent EMPTY =
      new DatasetContent(Schema.of(), ContentHash.ZERO, DatasetStatistics.EMPTY, null, null);

  private static final Set<ColumnType> NUMBER_TYPES = Set.of(ColumnType.INT64, ColumnType.FLOAT64);

  /** Extends the hash chain with a stamped segment. */
  DatasetContent addSegment(SegmentRef segment) {
    String link =
        String.join(
            "\n",
            chainHead.toString(),
            segment.blob().contentHash().toString(),
            Long.toString(segment.statistics().minKnownTime()));
    return new DatasetContent(
        schema,
        ContentHash.of(link),
        statistics.addSegment(segment.statistics()),
        assumedKnownDelayNanos,
        keySketch);
  }

  DatasetContent addKeys(List<StagedSegment> segments) {
    return Stream.concat(
            Stream.ofNullable(keySketch),
            segments.stream().flatMap(each -> Stream.ofNullable(each.keySketch())))
        .reduce(KeySketch::merge)
        .map(merged ->
            new DatasetContent(
                schema,
                chainHead,
                statistics.withSketchedKeyCount(merged.estimateCount()),
                assumedKnownDelayNanos,
                merged))
        .orElse(this);
  }

  DatasetContent assumeKnownDelay(@Nullable Long delayNanos) {
    return delayNanos == null
            || (assumedKnownDelayNanos != null && assumedKnownDelayNanos >= delayNanos)
        ? this
        : new DatasetContent(schema, chainHead, statistics, delayNanos, keySketch);
  }

  /**
   * Refuses columns whose names and types were decided before a concurrent change of the schema.
   */
  DatasetContent checkReadSchema(@Nullable Schema readSchema, Schema addedSchema, LogTime time) {
    if (readSchema != null
        && time.policy().checksReadSchema()
        && !readSchema.equals(schema)
        && !schema.hasColumns(addedSchema)) {
      throw new FencelineException(
          ErrorCode.SEQUENCE_CONFLICT,
          "The dataset's columns changed while the new rows were read");
    }
    return this;
  }

  /** Adds new columns and widens integers, or fails with {@code SCHEMA_MISMATCH}. */
  DatasetContent mergeSchema(Schema addedSchema, LogTime time) {
    if (addedSchema.equals(schema)) {
      return this;
    }
    Map<String, Schema.Column> columns = new LinkedHashMap<>();
    schema.columns().forEach(column -> columns.put(column.name(), column));
    addedSchema
        .columns()
        .forEach(column -> columns.merge(column.name(), column, DatasetContent::mergeColumn));
    int maxColumnCount = time.policy().catalog().maxColumnCount();
    if (columns.size() > maxColumnCount) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The dataset would have %d columns; the limit is %d"
              .formatted(columns.size(), maxColumnCount));
    }
    return new DatasetContent(
        new Schema(List.copyOf(columns.values())),
        chainHead,
        statistics,
        assumedKnownDelayNanos,
        keySketch);
  }

  private static Schema.Column mergeColumn(Schema.Column existing, Schema.Column added) {
    if (existing.equals(added)) {
      return existing;
    }
    if (NUMBER_TYPES.contains(existing.type()) && NUMBER_TYPES.contains(added.type())) {
      return new Schema.Column(existing.name(), ColumnType.FLOAT64);
    }
    throw new FencelineException(
        ErrorCode.SCHEMA_MISMATCH,
        "Column '%s' is %s in the dataset, but %s in the new rows"
            .formatted(existing.name(), existing.type(), added.type()));
  }

  DatasetContent withStatistics(DatasetStatistics newStatistics) {
    return new DatasetContent(schema, chainHead, newStatistics, assumedKnownDelayNanos, keySketch);
  }

  DatasetContent withSchema(Schema newSchema) {
    return new DatasetContent(newSchema, chainHead, statistics, assumedKnownDelayNanos, keySketch);
  }
}
