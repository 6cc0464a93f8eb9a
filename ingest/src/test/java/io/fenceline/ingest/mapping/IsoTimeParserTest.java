package io.fenceline.ingest.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsoTimeParserTest {
  private static final String ALPHABET = "0123456789-+:. TZ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-02-29",
        "2024-12-31 23:59",
        "1969-01-02T04:00:50.5",
        "2024-01-02T14:30:00.123456789Z",
        "2024-01-02 14:30:00.25-00:30",
        "2024-01-02T14:30:00.000001+0545",
        "2024-01-02T14:30-18"
      })
  void agreesWithTheFormatterOnATimeAndItsMutations(String original) {
    assertThat(parseText(original)).isNotNull();
    var random = new SplittableRandom(1);
    for (int index = 0; index < 5_000; index++) {
      String text = mutateText(original, index % 3, random);

      TemporalAccessor actual = parseText(text);

      if (actual != null) {
        TemporalAccessor expected = TimeFormats.parseIso(text);
        assertThat(expected).as(text).isNotNull();
        assertThat(listFields(actual)).as(text).isEqualTo(listFields(expected));
      }
    }
  }

  /** Inserts, deletes or replaces {@code editCount} characters. */
  private static String mutateText(String original, int editCount, SplittableRandom random) {
    var text = new StringBuilder(original);
    for (int count = 0; count < editCount; count++) {
      int offset = random.nextInt(text.length() + 1);
      int letter = random.nextInt(ALPHABET.length());
      text.replace(
          offset,
          offset + random.nextInt(2),
          ALPHABET.substring(letter, letter + random.nextInt(2)));
    }
    return text.toString();
  }

  private static List<Object> listFields(TemporalAccessor time) {
    return Arrays.asList(
        time.query(TemporalQueries.localDate()),
        time.query(TemporalQueries.localTime()),
        time.query(TemporalQueries.zone()));
  }

  private static TemporalAccessor parseText(String text) {
    return IsoTimeParser.parseText(("1" + text + "1").toCharArray(), 1, 1 + text.length());
  }
}
