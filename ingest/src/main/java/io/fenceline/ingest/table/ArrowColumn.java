package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Times;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;

/**
 * A range of an Arrow vector, with its dictionary resolved.
 *
 * @param indexes maps a row of the range to its index in {@code values}
 * @param firstIndex present if the indexes are consecutive
 */
record ArrowColumn(
    FieldVector values, IntUnaryOperator indexes, OptionalInt firstIndex, CellEncoder encoder) {

  private static final int MAX_STRING_BYTE_COUNT = 16 << 20;

  static ArrowColumn of(
      FieldVector vector,
      DictionaryProvider dictionaries,
      int offset,
      int rowCount,
      IntFunction<String> locator) {
    DictionaryEncoding encoding = vector.getField().getDictionary();
    FieldVector values =
        encoding == null ? vector : dictionaries.lookup(encoding.getId()).getVector();
    IntUnaryOperator indexes =
        encoding == null
            ? row -> offset + row
            : row ->
                (int)
                    Objects.checkIndex(
                        ((BaseIntVector) vector).getValueAsLong(offset + row),
                        values.getValueCount());
    boolean[] nulls =
        values.getNullCount() == 0 && vector.getNullCount() == 0
            ? null
            : CellEncoder.findNulls(
                rowCount,
                row -> vector.isNull(offset + row) || values.isNull(indexes.applyAsInt(row)));
    return new ArrowColumn(
        values,
        indexes,
        encoding == null ? OptionalInt.of(offset) : OptionalInt.empty(),
        new CellEncoder(vector.getName(), rowCount, nulls, locator));
  }

  SourceColumn decodeColumn(SourceFile file, ReadOptions options) {
    ArrowType type = values.getField().getType();
    return switch (type) {
      case ArrowType.Int integer -> {
        long[] integers = collectValues(((BaseIntVector) values)::getValueAsLong);
        yield integer.getIsSigned()
            ? encoder.encodeIntegers(integers)
            : encoder.encodeUnsignedIntegers(integers, options);
      }
      case ArrowType.FloatingPoint _ ->
          SourceColumn.Typed.ofFloats(
              collectValues(index ->
                  Double.doubleToRawLongBits(
                      ((FloatingPointVector) values).getValueAsDouble(index))),
              encoder.nulls(),
              Byte.SIZE * ((BaseFixedWidthVector) values).getTypeWidth());
      case ArrowType.Decimal decimal ->
          encoder.encodeDecimals(
              decimal.getScale(), row -> (BigDecimal) values.getObject(indexes.applyAsInt(row)));
      case ArrowType.Bool _ ->
          encoder.encodeBooleans(row -> ((BitVector) values).get(indexes.applyAsInt(row)) != 0);
      case ArrowType.Timestamp timestamp -> decodeTimestamps(timestamp);
      case ArrowType.Date _ ->
          new SourceColumn.Timestamps(
              encoder.collectValues(this::getEpochDay), encoder.nulls(), ChronoUnit.DAYS, true);
      case ArrowType.Time time ->
          encoder.encodeTimesOfDay(this::getTimeCount, getUnit(time.getUnit()));
      case ArrowType.Null _ -> SourceColumn.Text.ofNulls(encoder.rowCount());
      case ArrowType _ when values instanceof VariableWidthFieldVector strings ->
          decodeStrings(strings);
      default -> throw FormatReader.createTypeError(file, encoder.columnName(), type);
    };
  }

  /** {@code getValue} must return the stored bits if the vector's values have 64. */
  private long[] collectValues(IntToLongFunction getValue) {
    if (firstIndex.isPresent()
        && values instanceof BaseFixedWidthVector vector
        && vector.getTypeWidth() == Long.BYTES) {
      long[] words = new long[encoder.rowCount()];
      vector
          .getDataBuffer()
          .nioBuffer((long) Long.BYTES * firstIndex.getAsInt(), Long.BYTES * words.length)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(words);
      return words;
    }
    return encoder.collectValues(row -> getValue.applyAsLong(indexes.applyAsInt(row)));
  }

  private SourceColumn decodeTimestamps(ArrowType.Timestamp type) {
    boolean isLocal = type.getTimezone() == null || type.getTimezone().isEmpty();
    return new SourceColumn.Timestamps(
        collectValues(((TimeStampVector) values)::get),
        encoder.nulls(),
        getUnit(type.getUnit()),
        isLocal);
  }

  private long getTimeCount(int row) {
    long index = indexes.applyAsInt(row);
    return ((BaseFixedWidthVector) values).getTypeWidth() == Long.BYTES
        ? values.getDataBuffer().getLong(Long.BYTES * index)
        : values.getDataBuffer().getInt(Integer.BYTES * index);
  }

  private long getEpochDay(int row) {
    int index = indexes.applyAsInt(row);
    return values instanceof DateDayVector days
        ? days.get(index)
        : Math.floorDiv(((DateMilliVector) values).get(index), Times.DAY / Times.MILLISECOND);
  }

  private SourceColumn decodeStrings(VariableWidthFieldVector strings) {
    var dictionary = new Utf8Dictionary();
    return encoder.encodeStrings(
        dictionary,
        row -> {
          int index = indexes.applyAsInt(row);
          Objects.checkIndex(strings.getValueLength(index), MAX_STRING_BYTE_COUNT);
          byte[] bytes = strings.get(index);
          return dictionary.intern(bytes, 0, bytes.length);
        });
  }

  private static ChronoUnit getUnit(TimeUnit unit) {
    return switch (unit) {
      case SECOND -> ChronoUnit.SECONDS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case MICROSECOND -> ChronoUnit.MICROS;
      case NANOSECOND -> ChronoUnit.NANOS;
    };
  }
}
