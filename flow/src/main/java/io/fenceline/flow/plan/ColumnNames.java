package io.fenceline.flow.plan;

import java.util.Locale;
import java.util.regex.Pattern;

/** The listed names of market data. Columns have no unit, so any other can hold anything. */
public final class ColumnNames {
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

  private ColumnNames() {}

  public static boolean isPrice(String name) {
    return PRICE_NAME.matcher(normalizeName(name)).matches();
  }

  public static boolean isQuantity(String name) {
    return QUANTITY_NAME.matcher(normalizeName(name)).matches();
  }

  public static boolean isShareCount(String name) {
    return SHARE_COUNT_NAME.matcher(normalizeName(name)).matches();
  }

  /** Tells whether the quantity {@code name} is a count times a price. */
  public static boolean isMonetary(String name) {
    return MONETARY_WORD.matcher(normalizeName(name)).find();
  }

  public static boolean isReturn(String name) {
    return RETURN_NAME.matcher(normalizeName(name)).matches();
  }

  private static String normalizeName(String name) {
    return SEPARATOR.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
