package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.SourceFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes each flag that an import's error recommends, and expects the import to succeed. */
class RemedyTest {
  /**
   * The columns are the files, separated by {@code >}, with {@code /} for a line end; the flags of
   * all imports; and the remedy for the last file. {@code H} is a header with the default names,
   * and {@code E} and {@code K} are an event time and a known time.
   */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "||",
      quoteCharacter = '`',
      textBlock =
          """
          ticker,event_time,known_time/A,E,K                  ||                    || key=["ticker"]
          event_time,known_time/E,K                           ||                    || key_from_filename=true
          symbol,time,known_time/A,E,K                        ||                    || event_time=time
          symbol,event_time,seen/A,E,K                        ||                    || known_time=seen
          symbol,event_time/A,E                               ||                    || known_delay=1d
          symbol,event_time/A,E                               ||                    || known_at=2024-02-01T10:00Z
          symbol,event_time/A,E                               || timezone=UTC       || known_time_from_filename=_(.*).csv
          A,E,K                                               ||                    || column_names=["symbol","event_time","known_time"]
          Z,E,K,7/H/A,E,K,1                                   ||                    || skip_prefixes=["Z,"]
          H/A,E,K,1/T,1                                       ||                    || footer_rows=1
          H/A,E,K,1/Total,,,1/Copyright                       || footer_rows=1      || footer_rows=2
          H/A,E,K,1/,,,1                                      ||                    || footer_rows=1
          H/A,E,K,1/Total,E,K,1                               || footer_rows=1      || skip_prefixes=["Total"] footer_rows=0
          H/A,E,K,caf\u00e9                                   ||                    || encoding=windows-1252
          H/A,2024-01-02 10:00,K,1                            ||                    || timezone=UTC
          H/A,1704189600,K,1                                  ||                    || time_unit=s
          H/A,20240102,K,1                                    || timezone=UTC       || time_format=%Y%m%d
          H/A,2.1.2024,K,1                                    || timezone=UTC       || time_format=%d.%m.%Y
          H/A,2.1.2024,03-01-2024,1                           || timezone=UTC time_format=%d.%m.%Y || known_time_format=%d-%m-%Y
          H/A,1704189600,1704189600000000000,1                || time_unit=s        || known_time_unit=ns
          H/A,2023Q4,K,1                                      || timezone=UTC       || period=end
          H/A,202312,K,1                                      || timezone=UTC       || period=start
          H/A,12.2023,K,1                                     || timezone=UTC time_format=%m.%Y || period=end
          H/A,E,2024-01-03 00:00,1                            || timezone=UTC       || known_time_of_day=23:59
          H/A,2024-01-02,K,09:30:00                           || timezone=UTC       || event_time=event_time,x
          H/A,2024-01-02,K,09:30:00                           || timezone=UTC       || event_time_shift=0s
          H/A,2024-01-02,K,1                                  || timezone=Asia/Tokyo session_close=XNYS || timezone=America/New_York
          H/A,E,K,1/B,E,K,withheld                            ||                    || null_values=["withheld"]
          H/A,E,K,1/B,E,K,withheld                            ||                    || types={"x":"string"}
          H/A,E,K,1 > H/B,E,K,withheld                        ||                    || null_values=["withheld"]
          H/A,E,K,1/B,E,K,"1,234.5"                           ||                    || thousands_separator=,
          H/A,E,K,1/B,E,K,"1,5"                               ||                    || decimal_comma=true
          symbol;event_time;known_time;x/A;E;K;165/B;E;K;2.055 ||                   || thousands_separator=,
          symbol;event_time;known_time;x/A;E;K;165/B;E;K;2.055 ||                   || decimal_comma=true thousands_separator=.
          H/A,E,K,1/B,E,K,9223372036854775807                 ||                    || null_values=["9223372036854775807"]
          H/A,E,K,1/B,E,K,9223372036854775807                 ||                    || types={"x":"int64"}
          H/A,E,K,1 > H/B,E,K,037833100                       ||                    || types={"x":"float64"}
          H/A,E,K,9007199254740993 > H/B,E,K,1.5              ||                    || types={"x":"float64"}
          H/A,E,K,C                                           || null_values=["C"]  || types={"x":"string"}
          H/A,E,K,C                                           || null_values=["C"]  || column_null_values={"x":["C"]}
          H/A:B,E,K,1                                         || key=["symbol","x"] || key_separator=/
          H/A,E,K,e-7                                         || record_id=x        || types={"x":"string"}
          H/A,E,K,1/A,E,2024-01-04T10:00Z,2                   ||                    || repeats=revisions
          H/A,E,K,1/A,E,K,2                                   ||                    || repeats=records
          H/A,E,K,1/A,E,K,2                                   ||                    || record_id=x
          H/A,E,K,1/A,E,K,2                                   || repeats=revisions  || ties=last
          H/A,E,K,1/A,E,K,2                                   || repeats=revisions  || key=["symbol","x"]
          H/A,E,K,1 > H/A,E,K,1/B,E,K,2                       || repeats=records    || overlap=skip
          H/A,E,K,1 > H/A,E,K,1                               || repeats=records    || overlap=keep
          H/A,E,K,1 > symbol,event_time,known_time/A,E,2024-01-04T10:00Z || repeats=revisions || missing_columns=keep
          H/A,E,K,1 > symbol,event_time,known_time/A,E,2024-01-04T10:00Z || repeats=revisions || missing_columns=null
          symbol,event_time,known_time/A,E,2024-01-04T10:00Z > H/A,E,K,1 || repeats=revisions || missing_columns=keep
          """)
  void succeedsWithTheFlagsOfItsError(String files, String flags, String remedy) {
    List<String> texts = List.of(files.split(" > ", -1));
    Map<String, String> values = parseFlags(flags);
    var fixture = new ImportFixture("");
    texts.subList(0, texts.size() - 1).forEach(text -> importText(fixture, text, values));

    FencelineException error =
        catchThrowableOfType(
            FencelineException.class, () -> importText(fixture, texts.getLast(), values));
    values.putAll(parseFlags(remedy));

    assertThat(error)
        .hasMessageContainingAll(
            parseFlags(remedy).keySet().stream()
                .map(ImportFlags::formatFlag)
                .toArray(String[]::new));
    assertThat(importText(fixture, texts.getLast(), values)).isNotEmpty();
  }

  private static Map<String, String> parseFlags(String flags) {
    Map<String, String> values = new TreeMap<>();
    for (String flag : flags == null ? new String[0] : flags.split(" +", -1)) {
      values.put(flag.substring(0, flag.indexOf('=')), flag.substring(flag.indexOf('=') + 1));
    }
    return values;
  }

  private static List<String> importText(
      ImportFixture fixture, String text, Map<String, String> flags) {
    Map<String, String> values = new TreeMap<>(flags);
    String knownAt = values.remove("known_at");
    ImportRequest request =
        new SpecFlags(new TreeMap<>(values))
            .applyTo(
                ImportRequest.of("d")
                    .withOptions(
                        ReadOptions.fromJson(
                            Codec.toJson(
                                knownAt == null ? Map.of() : Map.of("known_at", knownAt)))));
    String content =
        text.replaceAll("\\bH\\b", "symbol,event_time,known_time,x")
            .replaceAll("\\bE\\b", "2024-01-02T10:00Z")
            .replaceAll("\\bK\\b", "2024-01-03T10:00Z")
            .replace('/', '\n');
    return fixture
        .withRequest(_ -> request)
        .importFiles(List.of(SourceFile.of("A_2024-02-01.csv", content.getBytes(ISO_8859_1))));
  }
}
