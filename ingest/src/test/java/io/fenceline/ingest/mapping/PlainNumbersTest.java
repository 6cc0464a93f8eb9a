package io.fenceline.ingest.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.ingest.table.SourceColumn;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainNumbersTest {
  private static final String ALPHABET = "00123456789".repeat(6) + "...,,-+e ";
  private static final int TEXT_COUNT = 50_000;

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"decimal_comma\": true, \"thousands_separator\": \".\"}"})
  void agreesWithTheGeneralParserBitForBit(String options) {
    var spelling = new TextValues(ReadOptions.fromJson(options));
    var random = new SplittableRandom(1);
    int integerCount = 0;
    int decimalCount = 0;
    for (int index = 0; index < TEXT_COUNT; index++) {
      String text = generateText(random);
      var column =
          new SourceColumn.Text(
              ("1" + text + "1").toCharArray(),
              new int[] {1},
              new int[] {1 + text.length()},
              new boolean[1]);
      long integer = PlainNumbers.parseInteger(column, 0);
      if (integer != PlainNumbers.NOT_PLAIN) {
        assertThat(integer).as(text).isEqualTo(spelling.parseLong(text));
        integerCount++;
      }
      double decimal = PlainNumbers.parseDecimal(column, 0, spelling.getDecimalPoint());
      if (!Double.isNaN(decimal)) {
        assertThat(Double.compare(decimal, spelling.parseDouble(text))).as(text).isZero();
        decimalCount++;
      }
    }
    assertThat(Math.min(integerCount, decimalCount)).isGreaterThan(TEXT_COUNT / 5);
  }

  private static String generateText(SplittableRandom random) {
    return random
        .ints(random.nextInt(22), 0, ALPHABET.length())
        .mapToObj(index -> ALPHABET.substring(index, index + 1))
        .collect(Collectors.joining("", random.nextBoolean() ? "-" : "", ""));
  }
}
