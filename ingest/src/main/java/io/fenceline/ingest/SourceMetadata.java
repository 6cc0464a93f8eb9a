package io.fenceline.ingest;

import io.fenceline.client.ingest.NativeBatch;
import io.fenceline.core.Codec;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.TimeColumns;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The optional columns of a batch or segment that record what each row's source stated. No dataset
 * has them in its schema, so only the checks of later revisions read them.
 */
public final class SourceMetadata {
  /**
   * The value columns that the row's source had. Null if it had all those of the batch. One more
   * name records the length of the row's {@code --period}.
   */
  public static final Schema.Column COLUMN_NAMES =
      new Schema.Column(NativeBatch.SOURCE_COLUMNS, ColumnType.STRING);

  /** Marks a cell that leaves out the columns in which its row has a value. */
  private static final String RELATIVE_PREFIX = "+";

  private SourceMetadata() {}

  public static boolean isMetadataName(String name) {
    return name.equals(TimeColumns.STATED_TIME.name())
        || name.equals(TimeColumns.SUPERSEDED_TIME.name())
        || name.equals(COLUMN_NAMES.name());
  }

  public static Schema getValueSchema(Schema schema) {
    return new Schema(
        schema.columns().stream().filter(column -> !isMetadataName(column.name())).toList());
  }

  public static Schema appendColumns(Schema schema, Schema.Column... columns) {
    return new Schema(Stream.concat(schema.columns().stream(), Stream.of(columns)).toList());
  }

  /** Returns {@code valueSchema} with {@link #COLUMN_NAMES}, and then the {@link TimeColumns}. */
  public static Schema appendAllColumns(Schema valueSchema) {
    return appendColumns(
        valueSchema, COLUMN_NAMES, TimeColumns.STATED_TIME, TimeColumns.SUPERSEDED_TIME);
  }

  /** Returns a cell of {@link #COLUMN_NAMES}. */
  public static String encodeNames(List<String> names) {
    return Codec.toJson(names);
  }

  /** Returns a cell for a row whose source had {@code nullNames} and the columns with values. */
  public static String encodeRelativeNames(List<String> nullNames) {
    return RELATIVE_PREFIX + encodeNames(nullNames);
  }

  public static boolean isRelative(String cell) {
    return cell.startsWith(RELATIVE_PREFIX);
  }

  /** Returns only the names that {@code cell} lists. */
  public static Set<String> decodeNames(String cell) {
    String json = isRelative(cell) ? cell.substring(RELATIVE_PREFIX.length()) : cell;
    return Set.copyOf(Arrays.asList(Codec.fromJson(json, String[].class)));
  }

  /** Returns {@code cell} with one more name. */
  public static String appendName(String cell, String name) {
    List<String> names =
        Stream.concat(decodeNames(cell).stream().sorted(), Stream.of(name)).toList();
    return isRelative(cell) ? encodeRelativeNames(names) : encodeNames(names);
  }

  /** Tells whether the source of a row can lack a value column of {@code batch}. */
  public static boolean hasPartialRows(RecordBatch batch) {
    return batch.hasValues(COLUMN_NAMES);
  }

  /** Removes {@code column} if it is null in every row. */
  public static RecordBatch removeNullColumn(RecordBatch batch, Schema.Column column) {
    return batch.hasValues(column) ? batch : batch.withColumn(column, null);
  }

  /** Removes {@link #COLUMN_NAMES} if it is null in every row. */
  public static RecordBatch removeUnusedNames(RecordBatch batch) {
    return removeNullColumn(batch, COLUMN_NAMES);
  }

  /** Replaces the nulls of {@link #COLUMN_NAMES}, so that the rows can move to a wider schema. */
  public static RecordBatch resolveColumnNames(RecordBatch batch) {
    ValueColumn names = batch.findColumn(COLUMN_NAMES);
    String[] oldCells = names == null ? new String[0] : names.dictionary();
    String[] cells = Arrays.copyOf(oldCells, oldCells.length + 1);
    cells[oldCells.length] = encodeNames(listValueNames(batch.schema()));

    long[] codes = new long[batch.rowCount()];
    Arrays.setAll(
        codes, row -> names == null || names.isNull(row) ? oldCells.length : names.values()[row]);
    return batch.withColumn(COLUMN_NAMES, new ValueColumn(ColumnType.STRING, codes, null, cells));
  }

  /**
   * * Returns, for a row of {@code batch}, the indexes of the columns of {@code schema} that its
   * source omitted. Rows share these sets, which the caller must not change. Not thread-safe.
   */
  public static IntFunction<BitSet> createOmissionReader(RecordBatch batch, Schema schema) {
    ValueColumn names = batch.findColumn(COLUMN_NAMES);
    BitSet batchOmissions = findOmissions(schema, Set.copyOf(listValueNames(batch.schema())));
    if (names == null) {
      return _ -> batchOmissions;
    }
    int[] batchIndexes =
        schema.columns().stream()
            .mapToInt(column -> batch.schema().indexOf(column.name()))
            .toArray();
    BitSet[] omissionsByCode = new BitSet[names.dictionary().length];
    return row -> {
      if (names.isNull(row)) {
        return batchOmissions;
      }
      int code = (int) names.values()[row];
      if (omissionsByCode[code] == null) {
        omissionsByCode[code] = findOmissions(schema, decodeNames(names.dictionary()[code]));
      }
      if (!isRelative(names.dictionary()[code])) {
        return omissionsByCode[code];
      }
      var omissions = new BitSet();
      omissionsByCode[code].stream()
          .filter(index ->
              batchIndexes[index] < 0 || batch.columns().get(batchIndexes[index]).isNull(row))
          .forEach(omissions::set);
      return omissions;
    };
  }

  private static BitSet findOmissions(Schema schema, Set<String> sourceNames) {
    var omissions = new BitSet();
    for (int index = 0; index < schema.columns().size(); index++) {
      omissions.set(index, !sourceNames.contains(schema.columns().get(index).name()));
    }
    return omissions;
  }

  public static List<String> listValueNames(Schema schema) {
    return getValueSchema(schema).columns().stream().map(Schema.Column::name).toList();
  }
}
