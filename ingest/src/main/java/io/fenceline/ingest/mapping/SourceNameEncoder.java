package io.fenceline.ingest.mapping;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.table.SourceChunk;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Builds {@link SourceMetadata#COLUMN_NAMES}, in the form that has fewer distinct cells. */
record SourceNameEncoder(Schema schema, Map<String, Integer> valueIndexesByName) {
  /** {@code values} are the converted value columns of {@code schema}. */
  ValueColumn encodeNames(SourceChunk chunk, List<ValueColumn> values) {
    var allFields = new BitSet();
    valueIndexesByName.values().forEach(allFields::set);
    IntFunction<BitSet> fieldSets = chunk.fieldSets();
    List<BitSet> statedFields =
        IntStream.range(0, chunk.rowCount())
            .mapToObj(row ->
                fieldSets == null ? allFields : intersectSets(fieldSets.apply(row), allFields))
            .toList();
    List<BitSet> nullFields =
        fieldSets == null ? statedFields : listNullFields(statedFields, values);
    boolean isRelative =
        fieldSets != null
            && nullFields.stream().distinct().count() < statedFields.stream().distinct().count();
    boolean hasSchemaFields =
        valueIndexesByName.keySet().equals(Set.copyOf(SourceMetadata.listValueNames(schema)));

    var cells = new StringDictionary();
    Map<BitSet, Integer> codesByFields = new HashMap<>();
    long[] codes = new long[chunk.rowCount()];
    boolean[] nulls = new boolean[chunk.rowCount()];
    for (int row = 0; row < codes.length; row++) {
      nulls[row] = hasSchemaFields && statedFields.get(row).equals(allFields);
      if (!nulls[row]) {
        codes[row] =
            codesByFields.computeIfAbsent(
                (isRelative ? nullFields : statedFields).get(row),
                fields -> cells.intern(encodeCell(fields, isRelative)));
      }
    }
    return new ValueColumn(ColumnType.STRING, codes, nulls, cells.toArray());
  }

  private List<BitSet> listNullFields(List<BitSet> statedFields, List<ValueColumn> values) {
    List<BitSet> nullFields = statedFields.stream().map(fields -> (BitSet) fields.clone()).toList();
    for (int index = 0; index < values.size(); index++) {
      Integer fieldIndex = valueIndexesByName.get(schema.columns().get(index).name());
      for (int row = 0; fieldIndex != null && row < nullFields.size(); row++) {
        if (!values.get(index).isNull(row)) {
          nullFields.get(row).clear(fieldIndex);
        }
      }
    }
    return nullFields;
  }

  private String encodeCell(BitSet fields, boolean isRelative) {
    List<String> names =
        valueIndexesByName.entrySet().stream()
            .filter(entry -> fields.get(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return isRelative
        ? SourceMetadata.encodeRelativeNames(names)
        : SourceMetadata.encodeNames(names);
  }

  private static BitSet intersectSets(BitSet first, BitSet second) {
    var intersection = (BitSet) first.clone();
    intersection.and(second);
    return intersection;
  }
}
