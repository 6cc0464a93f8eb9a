package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNullElse;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.schema.ColumnSchema;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Gives a range of a Parquet column's physical values their logical type. */
final class ParquetColumn {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final ColumnSchema schema;
  private final long[] words;
  private final byte[][] binaries;
  private final CellEncoder encoder;
  private final ReadOptions options;

  private ParquetColumn(
      ColumnSchema schema, ParquetValues values, IntFunction<String> locator, ReadOptions options) {
    this.options = options;
    this.schema = schema;
    words = values.words();
    binaries = values.binaries();
    encoder = new CellEncoder(schema.name(), words.length, values.nulls(), locator);
  }

  static boolean isSupported(ColumnSchema column) {
    return switch (column.logicalType()) {
      case null -> true;
      case LogicalType.StringType _,
          LogicalType.EnumType _,
          LogicalType.JsonType _,
          LogicalType.NullType _,
          LogicalType.IntType _,
          LogicalType.DecimalType _,
          LogicalType.DateType _,
          LogicalType.TimeType _,
          LogicalType.TimestampType _ ->
          true;
      default -> false;
    };
  }

  static SourceColumn decodeRange(
      ColumnSchema schema, ParquetRange range, IntFunction<String> locator, ReadOptions options) {
    try {
      return new ParquetColumn(schema, range.readValues(), locator, options).decodeColumn();
    } catch (FencelineException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "%s or later, column '%s': corrupt value: %s"
              .formatted(locator.apply(0), schema.name(), requireNonNullElse(e.getMessage(), e)),
          e);
    }
  }

  private SourceColumn decodeColumn() {
    return switch (schema.type()) {
      case BOOLEAN -> SourceColumn.Typed.of(ColumnType.BOOLEAN, words, encoder.nulls());
      case DOUBLE -> SourceColumn.Typed.of(ColumnType.FLOAT64, words, encoder.nulls());
      case FLOAT -> encoder.encodeFloats(Float.SIZE, row -> Float.intBitsToFloat((int) words[row]));
      case INT32 ->
          decodeIntegers(
              isUnsigned() ? encoder.collectValues(row -> words[row] & 0xFFFF_FFFFL) : words);
      case INT64 -> decodeIntegers(words);
      case INT96 -> decodeLegacyTimestamps();
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> decodeBinaries();
    };
  }

  private SourceColumn decodeIntegers(long[] values) {
    return switch (schema.logicalType()) {
      case LogicalType.DecimalType decimal ->
          encoder.encodeDecimals(
              decimal.scale(), row -> BigDecimal.valueOf(values[row], decimal.scale()));
      case LogicalType.DateType _ ->
          new SourceColumn.Timestamps(values, encoder.nulls(), ChronoUnit.DAYS, true);
      case LogicalType.TimestampType type ->
          new SourceColumn.Timestamps(
              values,
              encoder.nulls(),
              ChronoUnit.valueOf(type.unit().name()),
              !type.isAdjustedToUTC());
      case LogicalType.TimeType type ->
          encoder.encodeTimesOfDay(row -> values[row], ChronoUnit.valueOf(type.unit().name()));
      case LogicalType.NullType _ -> SourceColumn.Text.ofNulls(values.length);
      case null, default ->
          isUnsigned()
              ? encoder.encodeUnsignedIntegers(values, options)
              : encoder.encodeIntegers(values);
    };
  }

  private boolean isUnsigned() {
    return schema.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
  }

  private SourceColumn decodeBinaries() {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      return encoder.encodeDecimals(
          decimal.scale(), row -> new BigDecimal(new BigInteger(getBinary(row)), decimal.scale()));
    }
    return encoder.encodeIndexedStrings(words, binaries);
  }

  /**
   * INT96 declares no zone. Writers with a wider range than 64 bits of nanoseconds, such as Spark,
   * have microseconds.
   */
  private SourceColumn decodeLegacyTimestamps() {
    List<Instant> times =
        Arrays.stream(binaries).map(ParquetColumn::decodeLegacyTimestamp).toList();
    ChronoUnit unit =
        times.stream().allMatch(time -> time.equals(time.truncatedTo(ChronoUnit.MICROS)))
            ? ChronoUnit.MICROS
            : ChronoUnit.NANOS;
    long[] counts =
        encoder.collectValues(row -> unit.between(Instant.EPOCH, times.get((int) words[row])));
    return new SourceColumn.Timestamps(counts, encoder.nulls(), unit, true);
  }

  private static Instant decodeLegacyTimestamp(byte[] bytes) {
    ByteBuffer value = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    Instant timeOfDay = Times.toInstant(value.getLong());
    return timeOfDay.plus(value.getInt() - JULIAN_DAY_OF_EPOCH, ChronoUnit.DAYS);
  }

  private byte[] getBinary(int row) {
    return binaries[(int) words[row]];
  }
}
