package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups, the names of keys, and rows by group. */
class OtherKeysTest {
  /** The generated string columns have the values a, b and c. */
  private static final List<String> KEYS =
      List.of("a", "b", "f:a", "f:b", "f:c", "g:a", "g:b", "g:f:a", "h:b", "i:a", ":a", "j");

  private static final String DEFINITIONS =
      "let x = last(trades.price);let w = last(quotes.bid);let sector = latest(listing.sector, 1d);";
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("x", ColumnType.FLOAT64), new Schema.Column("name", ColumnType.STRING));

  private final List<RecordVersion> versions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output y = at_key(x, sector)",
        "output y = ts_sum(at_key(x, last(trades.venue)), 9, min_count = 1)",
        "output y = w * ts_mean(at_key(x, key_part(2)), 20, min_count = 1)",
        "output y = ts_sum(w * at_key(x, key_part(2)), 30, min_count = 1)",
        "output y = lag(first_release(w * at_key(x, key_part(2))), 4)",
        "output y = x - cs_mean(x, by = at_key(sector, key_part(2)))",
        "output y = x - at_key(w, at_key(sector, \"f:a\"))",
        "output y = at_key(x, concat(\"f:\", sector));filter key() != \"b\" and cs_top(w, 4)",
        "output y = at_key(if(cs_top(w, 4), x, null), sector)",
        "output y = w * ts_sum(cs_sum(x, by = key_part(1)), 7, min_count = 1)",
        "output y = ts_sum(cs_rank(x, by = [key_part(1), sign(w)]), 7, min_count = 1)",
        "start 2026-03-05T14:00:00Z;state s = coalesce(prior(s), 0) + coalesce(at_key(x, key_part(2)), w, 0);output y = s",
        "key sector;output y = cs_median(x, by = sector);output z = coalesce(cs_count(w, by = sector), 0)",
        "key sector;output y = cs_mean(x, by = sector, weight = w) - at_key(x, sector);output z = cs_sum(w)",
        "let d = floor(x) / 2;key [sector, d];output y = cs_sum(w, by = [d, sector]) / cs_sum(x, by = d)",
        "let f = key_part(1);key f;output y = cs_sum(w * at_key(x, key_part(2)), by = f)",
        "let f = key_part(1);key f;output y = coalesce(ts_sum(cs_sum(x, by = f), 9, min_count = 1), 0);output z = cs_max(w, by = f)",
        "let f = key_part(1);key f;output y = cs_sum(if(cs_top(w, 3), x, null), by = f);filter y > 1",
        "let f = key_part(1);key [f, sector];output y = cs_sum(x, by = f)",
        "output y = max(trades.known_time - previous(trades.event_time, 9m, n = 3))",
        "output y = ts_sum(bar_end() - latest(listing.known_time, 1h), 9, min_count = 1)",
        "output y = sum(trades.event_time - asof(quotes.known_time, 5m))"
      })
  void agreesWithTheReferenceInAllModes(String body) {
    FlowAgreement.assertAgreementOnRandomData(DEFINITIONS + body, KEYS);
  }

  /** The property {@code fenceline.seedCount} selects more flows. */
  @Test
  void generatedGroupsAgreeWithTheReferenceInAllModes() {
    for (long seed = 0; seed < Long.getLong("fenceline.seedCount", 8); seed++) {
      var random = new SplittableRandom(seed);
      TestCatalog data =
          new DataGenerator(random, Precision.QUANTIZED).generateCatalog(DataGenerator.KEYS);
      String text = FlowGenerator.generateGroupedFlow(random);

      assertThatCode(() -> FlowAgreement.assertAgreement(text, data, random))
          .as("seed=%d%n%s", seed, text)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void fundsReachTheirMembersAndPublishOneRowEach() {
    addRecord("A", 1, 10, "");
    addRecord("B", 1, 100, "");
    addRecord("F:A", 1, 2, "");
    addRecord("F:B", 1, 3, "");
    addRecord("G:B", 1, 5, "");
    addRecord("H:ABSENT", 1, 5, "");

    assertThat(
            computeRows(
                "let x = last(t.x);key key_part(1);output y = cs_sum(x * at_key(x, key_part(2)), by = key_part(1))",
                1))
        .containsExactly("F=320.0", "G=500.0");
  }

  @Test
  void aGroupWhoseOnlyValueIsLookedUpHasARow() {
    addRecord("SPY", 1, 400, "stock");
    addRecord("SPY:C400", 1, 5, "option");
    addRecord("SPY", 2, 401, "stock");
    String body =
        "let root = key_part(1);key root;output price = at_key(last(t.x), root);"
            + "output volume = cs_sum(sum(t.x, where = t.name == \"option\"), by = root)";

    assertThat(computeRows(body, 2)).containsExactly("SPY=401.0");
  }

  @Test
  void numbersAndListsBecomeKeys() {
    addRecord("A", 1, 700, "é");
    addRecord("B", 1, -0.25, "z");
    addRecord("C", 1, 700, "é");

    assertThat(
            computeRows(
                "let g = [last(t.name), last(t.x)];key g;output y = cs_count(last(t.x), by = g)",
                1))
        .containsExactly("z:-0.25=1.0", "é:700=2.0");
  }

  @Test
  void groupsWithOneKeyFailTheWindow() {
    addRecord("a", 1, 1, "b:c");
    addRecord("a:b", 1, 1, "c");

    assertThatThrownBy(() ->
            computeRows(
                "let g = [key(), last(t.name)];key g;output y = cs_sum(last(t.x), by = g)", 1))
        .hasMessageContaining("two groups with the key 'a:b:c'");
  }

  /** The records of days 1, 2, 4 and 6 have a value. */
  @ParameterizedTest
  @CsvSource({"1, 3d, 4", "2, 5d, 2", "2, 4d, -1", "3, 6d, 1", "3, 5d, -1", "4, 99d, -1"})
  void nthPreviousSkipsNullsAndLimitsTheTotalAge(int n, String maxAge, double expected) {
    for (int day = 1; day <= 6; day++) {
      addRecord("A", day, day, day == 3 || day == 5 ? "skipped" : "");
    }

    assertThat(
            computeRows(
                "output y = last(coalesce(previous(if(t.name == \"\", t.x, null), %s, n = %d), -1))"
                    .formatted(maxAge, n),
                6))
        .containsExactly("A=" + expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1970-01-05, 3.0",
    "1970-01-05T12:00, 3.5",
    "1970-01-05 12:00:00.000, 3.5",
    "1970-01-05T12:00:00+06:00, 3.25",
    "1970-01-05T06:00:00Z, 3.25",
    "19700105, 3.0",
    "19700105T1200, 3.5",
    "19700105T120000+0600, 3.25",
    "1970-01-05T00:00:00-0600, 3.25",
    "'1970-01-05T06:00:00,0Z', 3.25",
    "19700230, NaN",
    "197001050, NaN",
    "1970-02-30, NaN",
    "soon, NaN"
  })
  void dateColumnsAreSecondsPerBarAndPerRecord(String expiry, String expectedDays) {
    addRecord("A", 1, 0, expiry);

    for (String seconds :
        List.of(
            "parse_time(last(t.name)) - bar_end()",
            "max(parse_time(t.name) - t.event_time)",
            "max(parse_time(t.name) - parse_time(\"1970-01-02\"))")) {
      assertThat(computeRows("output y = (%s) / 86400;output x = last(t.x)".formatted(seconds), 1))
          .containsExactly("A=" + expectedDays);
    }
  }

  private void addRecord(String key, int day, double x, String name) {
    versions.add(
        RecordVersion.of(key, day * Times.DAY, day * Times.DAY, Map.of("x", x, "name", name)));
  }

  /** Returns each row's key and first output, on which all modes must agree. */
  private List<String> computeRows(String body, long day) {
    var catalog = TestCatalog.of(new TestDataset("t", SCHEMA, versions));
    Plan plan = catalog.compileFlow("input t\nbar 1d\n" + body.replace(';', '\n'));
    WindowRange windows = Conformance.findWindows(plan, (day - 1) * Times.DAY, day * Times.DAY);
    List<WindowRows> actual = List.of();
    for (Driver driver : Driver.values()) {
      actual = driver.computeRows(plan, catalog, windows, new SplittableRandom(1));
      Conformance.assertWindowsAgree(
          new ReferenceEvaluator(plan, catalog.datasets()).evaluateWindows(windows), actual);
    }
    return actual.getFirst().rows().entrySet().stream()
        .map(row -> row.getKey() + "=" + row.getValue()[0])
        .toList();
  }
}
