package io.fenceline.flow.check;

import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A column as {@link LagAnalysis} identifies it. Only its name tells a price from a return or a
 * signal, so the names of prices and quantities are listed, and any other column can be either. All
 * prices of an input are equal, and so are all its quantities.
 */
record ColumnRead(String input, String name) {
  private static final String PRICE = "price";
  private static final String QUANTITY = "quantity";
  private static final String PRICE_WORDS =
      "price|prc|px|open|high|low|close|last|vwap|bid|ask|mid|settle|settlement";
  private static final String QUALIFIERS =
      "(adj|adjusted|unadjusted|raw|official|opening|closing|best|trade|dollar|hi|lo|%s){0,2}"
          .formatted(PRICE_WORDS);
  private static final Pattern SEPARATOR = Pattern.compile("[ _./-]");
  private static final Pattern PRICE_NAME =
      Pattern.compile(QUALIFIERS + "(" + PRICE_WORDS + ")" + QUALIFIERS);
  private static final Pattern QUANTITY_NAME =
      Pattern.compile(QUALIFIERS + "(quantity|qty|size|volume|turnover|marketcap)" + QUALIFIERS);

  static ColumnRead of(String input, String columnName) {
    String letters = SEPARATOR.matcher(columnName.toLowerCase(Locale.ROOT)).replaceAll("");
    if (PRICE_NAME.matcher(letters).matches()) {
      return new ColumnRead(input, PRICE);
    }
    return new ColumnRead(input, QUANTITY_NAME.matcher(letters).matches() ? QUANTITY : columnName);
  }

  static Stream<ColumnRead> streamColumns(Input input, RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Column column -> Stream.of(of(input.name(), column.name()));
      case RecordExpression.Elementwise call ->
          call.arguments().stream().flatMap(argument -> streamColumns(input, argument));
      case RecordExpression.Previous join -> streamColumns(input, join.value());
      case RecordExpression.AsOf join -> streamColumns(join.input(), join.value());
      default -> Stream.empty();
    };
  }

  boolean isPrice() {
    return name.equals(PRICE);
  }

  boolean isQuantity() {
    return name.equals(QUANTITY);
  }

  ColumnRead toPrice() {
    return new ColumnRead(input, PRICE);
  }
}
