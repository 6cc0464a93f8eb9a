package io.fenceline.gateway.table;

import io.fenceline.core.Codec;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes one JSON object a row. */
final class JsonLinesTableWriter extends TextTableWriter {
  JsonLinesTableWriter(List<TableColumn> columns, OutputStream output) {
    super(columns, output, new Syntax(listCellPrefixes(columns), "}\n", "null", "\""));
  }

  private static List<String> listCellPrefixes(List<TableColumn> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> (index == 0 ? "{" : ",") + Codec.toJson(columns.get(index).name()) + ":")
        .toList();
  }

  @Override
  String formatString(TableColumn column, String value) {
    var text = new StringBuilder().append('"');
    JsonStringEncoder.getInstance().quoteAsString(value, text);
    return text.append('"').toString();
  }
}
