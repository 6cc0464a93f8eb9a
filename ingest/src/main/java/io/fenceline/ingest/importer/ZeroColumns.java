package io.fenceline.ingest.importer;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Changes the types of a dataset's columns that hold only zeros and nulls. Not thread-safe.
 *
 * <p>Readers take a column's type from its segments, so any change but a widening rewrites those
 * into a new generation.
 */
final class ZeroColumns {
  private static final int MAX_REWRITTEN_SEGMENT_COUNT = 10_000;

  private final IngestContext context;
  private final DatasetInfo dataset;

  /** Release 0.6.0 cannot apply the command that commits a rewrite. */
  private final boolean isUpgraded;

  private final Map<String, ColumnType> newTypesByName = new LinkedHashMap<>();

  ZeroColumns(IngestContext context, DatasetInfo dataset, boolean isUpgraded) {
    this.isUpgraded = isUpgraded;
    this.context = context;
    this.dataset = dataset;
  }

  /** Plans the changes that {@code --type} asks for. A widening needs no zeros. */
  void planDeclaredTypes(Map<String, ColumnType> declaredTypes) {
    declaredTypes.forEach((name, type) -> {
      if (listColumns(name).stream().noneMatch(column -> isWidening(column.type(), type))) {
        var _ = planType(name, type);
      }
    });
  }

  /** Returns false if the column that {@code sourceName} matches must keep its type. */
  boolean planType(String sourceName, ColumnType type) {
    List<Schema.Column> columns = listColumns(sourceName);
    if (columns.size() != 1) {
      return false;
    }
    Schema.Column column = columns.getFirst();
    if (column.type() == type
        || newTypesByName.containsKey(column.name())
        || !listSegments().stream()
            .allMatch(segment -> hasOnlyZeros(context.loadSegment(segment), column.name()))) {
      return false;
    }
    newTypesByName.put(column.name(), type);
    return true;
  }

  /** Returns the dataset's schema with the planned types. */
  Schema getSchema() {
    return changeTypes(dataset.schema());
  }

  List<String> listNotes() {
    return newTypesByName.entrySet().stream()
        .map(change ->
            "Column '%s' had only zeros and nulls, and is now %s"
                .formatted(change.getKey(), change.getValue().name().toLowerCase(Locale.ROOT)))
        .toList();
  }

  boolean needsRewrite() {
    return dataset.schema().columns().stream().anyMatch(this::needsRewrite);
  }

  /** Starts a generation with the same rows and the planned types. */
  void rewriteSegments(ImportAuthority authority) {
    if (!isUpgraded) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The columns %s of dataset '%s' cannot change their types during an upgrade. Run `cluster upgrade`, and import again"
              .formatted(newTypesByName.keySet(), dataset.name()));
    }
    if (dataset.isLive() && !dataset.stampsImports()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The columns %s of dataset '%s' cannot change their types under a feed. Run `dataset close %2$s`, and import again"
              .formatted(newTypesByName.keySet(), dataset.name()));
    }
    List<SegmentRef> segments = listSegments();
    if (segments.size() > MAX_REWRITTEN_SEGMENT_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Dataset '%s' has %d segments, and a change of type rewrites at most %d. Import all files into a new dataset"
              .formatted(dataset.name(), segments.size(), MAX_REWRITTEN_SEGMENT_COUNT));
    }
    authority.beforeBackfill().run();
    try (var session = new StagingSession(context)) {
      List<SegmentRef> replaced = new ArrayList<>();
      for (SegmentRef reference : segments) {
        Segment segment = context.loadSegment(reference);
        if (!changeTypes(segment.getSchema()).equals(segment.getSchema())) {
          replaced.add(reference);
          StagingSession.encodeSegments(convertRows(segment.readBatch()), session::stageSegment);
        }
      }
      authority.sizeCheck().accept(session.getStagedByteCount());
      session.commitSegments(staged ->
          new CatalogCommand.ChangeColumnTypes(
              new CatalogCommand.CommitCompaction(
                  session.getLease(), dataset.datasetId(), replaced, staged),
              dataset.name(),
              dataset.statistics().rowCount(),
              getSchema(),
              authority.author()));
    }
  }

  private boolean needsRewrite(Schema.Column column) {
    ColumnType type = newTypesByName.get(column.name());
    return type != null && !isWidening(column.type(), type);
  }

  private static boolean isWidening(ColumnType oldType, ColumnType newType) {
    return oldType == ColumnType.INT64 && newType == ColumnType.FLOAT64;
  }

  private List<Schema.Column> listColumns(String sourceName) {
    List<Schema.Column> columns = dataset.schema().columns();
    return ColumnNames.findMatches(columns.stream().map(Schema.Column::name).toList(), sourceName)
        .stream()
        .map(columns::get)
        .toList();
  }

  private List<SegmentRef> listSegments() {
    SegmentFilter filter = SegmentFilter.ALL.withOrdinals(0, dataset.statistics().rowCount());
    return context.catalog().getManifest(dataset.datasetId(), filter).segments();
  }

  private static boolean hasOnlyZeros(Segment segment, String columnName) {
    int index = segment.getSchema().indexOf(columnName);
    if (index < 0) {
      return true;
    }
    ValueColumn column = segment.readBatch().columns().get(index);
    boolean isNumber = column.type() == ColumnType.INT64 || column.type() == ColumnType.FLOAT64;
    return IntStream.range(0, segment.getStatistics().rowCount())
        .allMatch(row -> column.isNull(row) || (isNumber && column.values()[row] == 0));
  }

  private Schema changeTypes(Schema schema) {
    return new Schema(
        schema.columns().stream()
            .map(column ->
                new Schema.Column(
                    column.name(), newTypesByName.getOrDefault(column.name(), column.type())))
            .toList());
  }

  /** The bits 0 are the number 0, false, and the first string of a dictionary. */
  private RecordBatch convertRows(RecordBatch rows) {
    Schema schema = changeTypes(rows.schema());
    List<ValueColumn> columns = new ArrayList<>();
    for (ValueColumn column : rows.columns()) {
      ColumnType type = schema.columns().get(columns.size()).type();
      String[] dictionary = type == ColumnType.STRING ? new String[] {"0"} : new String[0];
      columns.add(
          type == column.type()
              ? column
              : new ValueColumn(type, new long[rows.rowCount()], column.nulls(), dictionary));
    }
    return rows.withColumns(schema, columns);
  }
}
