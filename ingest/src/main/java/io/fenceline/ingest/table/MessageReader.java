package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads messages as the rows of one table. JSON is read as JSON Lines, and typed fields become the
 * columns that Parquet has. Objects are expanded as in JSON Lines. A chunk ends where the format or
 * a field's type changes.
 */
final class MessageReader implements FormatReader {
  private static final int MAX_EXACT_DIGIT_COUNT = 15;

  private enum CellType {
    INTEGER,
    FLOAT,
    DOUBLE,
    DECIMAL,
    /** Among fractions it would be rounded as an amount, which a message alone is not. */
    LARGE_WHOLE_DECIMAL,
    BOOLEAN,
    STRING
  }

  /** {@code nullObjectPaths} are the normalized paths of the expanded objects that are null. */
  private record Row(Map<String, JsonNode> cellsByPath, List<String> nullObjectPaths) {}

  private final SourceFile file;
  private final ReadOptions options;
  private final Set<String> expandedPaths;
  private final List<String> stringColumnNames;

  /** Reads the JSON messages, and has the column names of all messages. */
  private final JsonLinesReader jsonReader;

  /** Null for a JSON message. */
  private final List<@Nullable Row> rows = new ArrayList<>();

  private int nextRowIndex;

  MessageReader(SourceFile file, List<Message> messages, Schema datasetSchema, ReadOptions options)
      throws IOException {
    this.file = file;
    stringColumnNames =
        datasetSchema.columns().stream()
            .filter(column -> column.type() == ColumnType.STRING)
            .map(Schema.Column::name)
            .toList();
    this.options = options;
    expandedPaths = JsonLinesReader.listExpandedPaths(options);
    jsonReader = new JsonLinesReader(file, options);
    for (Message message : messages) {
      Row row = null;
      if (message instanceof Message.Typed typed) {
        row = new Row(new HashMap<>(), new ArrayList<>());
        addCells(row, "", typed.fields());
      }
      rows.add(row);
    }
  }

  /** Returns the JSON Lines of the JSON messages, which the constructor expects as its file. */
  static byte[] joinJson(List<Message> messages) {
    var lines = new ByteArrayOutputStream();
    for (Message message : messages) {
      if (message instanceof Message.Json(byte[] text)) {
        int start = 0;
        while (start < text.length - 1 && text[start] != '{') {
          start++;
        }
        lines.write(text, start, text.length - start);
        lines.write('\n');
      }
    }
    return lines.toByteArray();
  }

  @Override
  public List<String> getColumnNames() {
    return jsonReader.getColumnNames();
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return jsonReader.listNotes(columnIndexes);
  }

  @Override
  public void addAbsentColumns(UnaryOperator<List<String>> listAbsentNames) {
    jsonReader.addAbsentColumns(listAbsentNames);
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    int endIndex = (int) Math.min(rows.size(), (long) nextRowIndex + maxRowCount);
    if (nextRowIndex == endIndex) {
      return null;
    }
    SourceChunk chunk =
        rows.get(nextRowIndex) == null
            ? readJsonChunk(columnIndexes, endIndex)
            : readTypedChunk(columnIndexes, endIndex);
    nextRowIndex += chunk.rowCount();
    return chunk;
  }

  @Override
  public void close() throws IOException {
    jsonReader.close();
  }

  private void addCells(Row row, String prefix, JsonNode object) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String path = prefix.isEmpty() ? field.getKey() : prefix + field.getKey();
      JsonNode value = field.getValue();
      boolean isExpanded =
          (value.isObject() || value.isNull())
              && !expandedPaths.isEmpty()
              && expandedPaths.contains(ColumnNames.normalizeName(path));
      if (!isExpanded) {
        jsonReader.addColumn(path, value.isObject());
        if (row.cellsByPath().put(path, value) != null) {
          throw file.createError("two fields have the path '" + path + "'");
        }
      } else if (value.isNull()) {
        row.nullObjectPaths().add(ColumnNames.normalizeName(path + "."));
      } else {
        addCells(row, path + ".", value);
      }
    }
  }

  private SourceChunk readJsonChunk(List<Integer> columnIndexes, int endIndex) throws IOException {
    int index = nextRowIndex;
    while (index < endIndex && rows.get(index) == null) {
      index++;
    }
    return requireNonNull(jsonReader.readChunk(columnIndexes, index - nextRowIndex));
  }

  private SourceChunk readTypedChunk(List<Integer> columnIndexes, int endIndex) {
    List<String> names = getColumnNames();
    List<String> selectedNames = columnIndexes.stream().map(names::get).toList();
    Map<String, CellType> typesByName = new HashMap<>();
    List<Row> chunkRows = new ArrayList<>();
    for (Row row : rows.subList(nextRowIndex, endIndex)) {
      if (row == null || !addTypes(row, selectedNames, typesByName)) {
        break;
      }
      chunkRows.add(row);
    }
    Map<Integer, SourceColumn> columnsByIndex = new HashMap<>();
    for (int index : columnIndexes) {
      String name = names.get(index);
      columnsByIndex.put(index, encodeColumn(name, typesByName.get(name), chunkRows));
    }
    List<BitSet> fieldSets = chunkRows.stream().map(row -> findFields(row, names)).toList();
    return new SourceChunk(
        chunkRows.size(),
        index -> requireNonNull(columnsByIndex.get(index)),
        _ -> file.name(),
        fieldSets::get);
  }

  /** Returns false, and adds nothing, if a cell has another type than in {@code typesByName}. */
  private static boolean addTypes(Row row, List<String> names, Map<String, CellType> typesByName) {
    Map<String, CellType> addedTypes = new HashMap<>();
    for (String name : names) {
      JsonNode cell = row.cellsByPath().get(name);
      if (cell != null && !cell.isNull()) {
        CellType expectedType = typesByName.get(name);
        if (expectedType == null) {
          addedTypes.put(name, getCellType(cell));
        } else if (expectedType != getCellType(cell)) {
          return false;
        }
      }
    }
    typesByName.putAll(addedTypes);
    return true;
  }

  private static CellType getCellType(JsonNode cell) {
    if (!cell.isNumber()) {
      return cell.isBoolean() ? CellType.BOOLEAN : CellType.STRING;
    }
    return switch (cell.numberType()) {
      case INT, LONG -> CellType.INTEGER;
      case FLOAT -> CellType.FLOAT;
      case DOUBLE -> CellType.DOUBLE;
      case BIG_INTEGER, BIG_DECIMAL -> getDecimalType(cell.decimalValue());
    };
  }

  private static CellType getDecimalType(BigDecimal number) {
    if (isLongIdentifier(number)) {
      return CellType.STRING;
    }
    return number.precision() - number.scale() > MAX_EXACT_DIGIT_COUNT
            && number.stripTrailingZeros().scale() <= 0
        ? CellType.LARGE_WHOLE_DECIMAL
        : CellType.DECIMAL;
  }

  /** No number column holds such an integer. */
  private static boolean isLongIdentifier(BigDecimal number) {
    return number.scale() == 0 && number.unscaledValue().bitLength() >= Long.SIZE;
  }

  /** A null object states that each of its fields is null. */
  private static BitSet findFields(Row row, List<String> names) {
    var fields = new BitSet(names.size());
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      fields.set(
          index,
          row.cellsByPath().containsKey(name)
              || (!row.nullObjectPaths().isEmpty()
                  && row.nullObjectPaths().stream()
                      .anyMatch(ColumnNames.normalizeName(name)::startsWith)));
    }
    return fields;
  }

  private SourceColumn encodeColumn(String name, @Nullable CellType type, List<Row> chunkRows) {
    if (type == null) {
      return SourceColumn.Text.ofNulls(chunkRows.size());
    }
    List<JsonNode> cells =
        chunkRows.stream()
            .map(row -> row.cellsByPath().getOrDefault(name, NullNode.getInstance()))
            .toList();
    if (type != CellType.STRING && type != CellType.BOOLEAN && isReadAsText(name)) {
      return spellNumbers(cells);
    }
    var encoder =
        new CellEncoder(
            name,
            cells.size(),
            CellEncoder.findNulls(cells.size(), row -> cells.get(row).isNull()),
            _ -> file.name());
    return switch (type) {
      case INTEGER ->
          encoder.encodeIntegers(encoder.collectValues(row -> cells.get(row).longValue()));
      case FLOAT -> encoder.encodeFloats(Float.SIZE, row -> cells.get(row).doubleValue());
      case DOUBLE -> encoder.encodeFloats(Double.SIZE, row -> cells.get(row).doubleValue());
      case DECIMAL, LARGE_WHOLE_DECIMAL ->
          encoder.encodeDecimals(0, row -> cells.get(row).decimalValue());
      case BOOLEAN -> encoder.encodeBooleans(row -> cells.get(row).booleanValue());
      case STRING -> {
        var dictionary = new StringDictionary();
        long[] codes = encoder.collectValues(row -> dictionary.intern(formatCell(cells.get(row))));
        yield new SourceColumn.Typed(
            new ValueColumn(ColumnType.STRING, codes, encoder.nulls(), dictionary.toArray()));
      }
    };
  }

  /**
   * A number in a key or a string column has the spelling of JSON, as in release 0.6.0. A file can
   * be written again with strings, but a topic's records cannot.
   */
  private boolean isReadAsText(String name) {
    List<String> typedNames = List.copyOf(options.types().keySet());
    Optional<ColumnType> declaredType =
        ColumnNames.findMatches(typedNames, name).stream()
            .findFirst()
            .map(typedNames::get)
            .map(options.types()::get);
    if (ColumnNames.hasMatch(
        options.key().isEmpty() ? List.of(ReadOptions.KEY) : options.key(), name)) {
      return !declaredType.equals(Optional.of(ColumnType.INT64));
    }
    return declaredType
        .map(ColumnType.STRING::equals)
        .orElseGet(() -> ColumnNames.hasMatch(stringColumnNames, name));
  }

  private static SourceColumn spellNumbers(List<JsonNode> cells) {
    var builder = new TextColumnBuilder();
    builder.reserveRows(cells.size());
    for (int row = 0; row < cells.size(); row++) {
      if (!cells.get(row).isNull()) {
        char[] text = formatCell(cells.get(row)).toCharArray();
        builder.setCell(row, text, 0, text.length, false);
        builder.markJsonNumber(row);
      }
    }
    return builder.build(cells.size());
  }

  private static String formatCell(JsonNode cell) {
    if (cell.isFloatingPointNumber()) {
      return formatNumber(cell);
    }
    return cell.isString() ? cell.stringValue() : widenNumbers(cell).toString();
  }

  /** Gives the JSON text of an array or object the numbers that a JSON message would have. */
  private static JsonNode widenNumbers(JsonNode node) {
    var nodes = JsonNodeFactory.instance;
    if (node.isObject()) {
      ObjectNode object = nodes.objectNode();
      node.properties()
          .forEach(field -> object.set(field.getKey(), widenNumbers(field.getValue())));
      return object;
    }
    if (node.isArray()) {
      return nodes.arrayNode().addAll(node.valueStream().map(MessageReader::widenNumbers).toList());
    }
    return node.isFloat() || node.isBigDecimal()
        ? Codec.getJsonMapper().readTree(formatNumber(node))
        : node;
  }

  private static String formatNumber(JsonNode number) {
    return number.isBigDecimal()
        ? number.decimalValue().toPlainString()
        : Double.toString(number.doubleValue());
  }
}
