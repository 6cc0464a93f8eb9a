package io.fenceline.ingest.table;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.ColumnSchema;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/** One batch of a Parquet column's physical values, which any thread can decode later. */
final class ParquetColumn {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final ColumnSchema schema;
  private final IntFunction<String> locator;
  private final int rowCount;
  private final Validity validity;
  private final Supplier<SourceColumn> decoder;

  private record Binaries(byte[] bytes, int[] offsets) {
    ByteBuffer getBuffer(int row) {
      return ByteBuffer.wrap(bytes, offsets[row], getLength(row));
    }

    int getLength(int row) {
      return offsets[row + 1] - offsets[row];
    }
  }

  /** Takes the arrays of the reader's current batch, which the reader does not reuse. */
  ParquetColumn(ColumnReader reader, IntFunction<String> locator) {
    this.locator = locator;
    schema = reader.getColumnSchema();
    rowCount = reader.getRecordCount();
    validity = reader.getLeafValidity();
    decoder =
        switch (schema.type()) {
          case BOOLEAN -> defer(reader.getBooleans(), this::decodeBooleans);
          case INT32 -> defer(reader.getInts(), this::decodeInts);
          case INT64 -> defer(reader.getLongs(), this::decodeLongs);
          case FLOAT -> defer(reader.getFloats(), values -> decodeFloats(row -> values[row]));
          case DOUBLE -> defer(reader.getDoubles(), values -> decodeFloats(row -> values[row]));
          case INT96 -> defer(getBinaries(reader), this::decodeLegacyTimestamps);
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> defer(getBinaries(reader), this::decodeBinaries);
        };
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
          LogicalType.TimestampType _ ->
          true;
      default -> false;
    };
  }

  SourceColumn decodeColumn() {
    try {
      return decoder.get();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | DateTimeException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "%s or later, column '%s': corrupt value: %s"
              .formatted(locator.apply(0), schema.name(), e.getMessage()),
          e);
    }
  }

  private static <T> Supplier<SourceColumn> defer(T values, Function<T, SourceColumn> decoder) {
    return () -> decoder.apply(values);
  }

  private static Binaries getBinaries(ColumnReader reader) {
    return new Binaries(reader.getBinaryValues(), reader.getBinaryOffsets());
  }

  private CellEncoder createEncoder() {
    boolean[] nulls =
        validity.hasNulls() ? CellEncoder.findNulls(rowCount, validity::isNull) : null;
    return new CellEncoder(schema.name(), rowCount, nulls, locator);
  }

  private SourceColumn decodeBooleans(boolean[] values) {
    return createEncoder().encodeBooleans(row -> values[row]);
  }

  private SourceColumn decodeFloats(IntToDoubleFunction getValue) {
    return createEncoder().encodeFloats(getValue);
  }

  private SourceColumn decodeInts(int[] values) {
    long mask = isUnsigned() ? 0xFFFF_FFFFL : -1L;
    return decodeLongs(createEncoder().collectValues(row -> values[row] & mask));
  }

  private SourceColumn decodeLongs(long[] values) {
    CellEncoder encoder = createEncoder();
    return switch (schema.logicalType()) {
      case LogicalType.DecimalType decimal ->
          decodeFloats(row -> BigDecimal.valueOf(values[row], decimal.scale()).doubleValue());
      case LogicalType.DateType _ ->
          new SourceColumn.Timestamps(values, encoder.nulls(), ChronoUnit.DAYS, true);
      case LogicalType.TimestampType type ->
          new SourceColumn.Timestamps(
              values,
              encoder.nulls(),
              ChronoUnit.valueOf(type.unit().name()),
              !type.isAdjustedToUTC());
      case null, default -> encoder.encodeIntegers(values, isUnsigned());
    };
  }

  private boolean isUnsigned() {
    return schema.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
  }

  private SourceColumn decodeBinaries(Binaries values) {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      return decodeFloats(row -> {
        var unscaled = new BigInteger(values.bytes(), values.offsets()[row], values.getLength(row));
        return new BigDecimal(unscaled, decimal.scale()).doubleValue();
      });
    }
    var dictionary = new Utf8Dictionary();
    return createEncoder()
        .encodeStrings(
            dictionary,
            row -> dictionary.intern(values.bytes(), values.offsets()[row], values.getLength(row)));
  }

  /** INT96 has a wider range than any 64-bit unit with its precision, so it becomes ISO text. */
  private SourceColumn decodeLegacyTimestamps(Binaries values) {
    String[] cells = new String[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (validity.isNotNull(row)) {
        ByteBuffer value = values.getBuffer(row).order(ByteOrder.LITTLE_ENDIAN);
        Instant timeOfDay = Times.toInstant(value.getLong());
        cells[row] =
            timeOfDay.plus(value.getInt() - JULIAN_DAY_OF_EPOCH, ChronoUnit.DAYS).toString();
      }
    }
    return new SourceColumn.Text(cells, new boolean[rowCount]);
  }
}
