package io.fenceline.flow.check;

import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A column as {@link LagAnalysis} identifies it. Only its name tells a price from a return or a
 * signal, so the names of prices and quantities are listed, and any other column can be either. All
 * prices of an input are equal, and so are all its quantities.
 *
 * @param isUnlisted whether it is a number, but no price, quantity or count of shares
 */
record ColumnRead(String input, String name, boolean isUnlisted) {
  private static final String PRICE = "price";
  private static final String QUANTITY = "quantity";
  private static final String SHARE_COUNT = "shares";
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
  private static final Pattern MONETARY_WORD = Pattern.compile("dollar|turnover|marketcap");
  private static final Pattern SHARE_COUNT_NAME = Pattern.compile("shares(outstanding)?|shrout");
  private static final Pattern RETURN_NAME =
      Pattern.compile("(log|total|excess|daily)?(ret|retx|return|returns)");

  private ColumnRead(String input, String name) {
    this(input, name, false);
  }

  static ColumnRead of(String input, RecordExpression.Column column) {
    String letters = normalizeName(column.name());
    if (SHARE_COUNT_NAME.matcher(letters).matches()) {
      return new ColumnRead(input, SHARE_COUNT);
    }
    if (PRICE_NAME.matcher(letters).matches()) {
      return new ColumnRead(input, PRICE);
    }
    return QUANTITY_NAME.matcher(letters).matches()
        ? new ColumnRead(input, QUANTITY)
        : new ColumnRead(input, column.name(), column.type() == ValueType.NUMBER);
  }

  /** Tells whether the quantity {@code columnName} is a count times a price. */
  static boolean isMonetaryName(String columnName) {
    return MONETARY_WORD.matcher(normalizeName(columnName)).find();
  }

  static boolean isReturnName(String columnName) {
    return RETURN_NAME.matcher(normalizeName(columnName)).matches();
  }

  private static String normalizeName(String columnName) {
    return SEPARATOR.matcher(columnName.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  static Stream<ColumnRead> streamColumns(Input input, RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Column column -> Stream.of(of(input.name(), column));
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

  boolean isShareCount() {
    return name.equals(SHARE_COUNT);
  }

  ColumnRead toQuantity() {
    return new ColumnRead(input, QUANTITY);
  }

  ColumnRead toPrice() {
    return new ColumnRead(input, PRICE);
  }
}
