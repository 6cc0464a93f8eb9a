package io.fenceline.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarketGeneratorTest {
  private static final MarketOptions OPTIONS = new MarketOptions(7, 400, 1, 0.3, 0, Times.DAY);

  private final Map<MarketDataset, RecordBatch> market =
      new MarketGenerator(OPTIONS).generateThrough(Times.DAY);

  @Test
  void givesTheSameVersionsHoweverTimeIsDivided() {
    var generator = new MarketGenerator(OPTIONS);
    List<List<?>> rows = new ArrayList<>();
    for (long time = Times.HOUR; time <= Times.DAY; time += Times.HOUR) {
      rows.addAll(listRows(generator.generateThrough(time).get(MarketDataset.TRADES)));
    }

    assertThat(rows).isEqualTo(listRows(market.get(MarketDataset.TRADES)));
    assertThat(market).containsOnlyKeys(MarketDataset.values());
  }

  @Test
  void delaysAboutTwoPercentOfTheVersionsByUpToHours() {
    RecordBatch trades = market.get(MarketDataset.TRADES);
    var delays =
        IntStream.range(0, trades.rowCount())
            .mapToLong(row -> trades.knownTimes()[row] - trades.eventTimes()[row])
            .filter(delay -> delay >= Times.SECOND)
            .summaryStatistics();

    assertThat((double) delays.getCount() / trades.rowCount()).isBetween(0.016, 0.022);
    assertThat(delays.getMax()).isGreaterThan(2 * Times.HOUR);
    assertThat(trades.deleted()).contains(true);
    assertThat(Arrays.copyOf(trades.knownTimes(), trades.rowCount())).isSorted();
  }

  @Test
  void tradesOnlyListedInstruments() {
    RecordBatch listing = market.get(MarketDataset.LISTING);
    RecordBatch trades = market.get(MarketDataset.TRADES);
    Map<String, NavigableMap<Long, Object>> states = new HashMap<>();
    for (int row = 0; row < listing.rowCount(); row++) {
      states
          .computeIfAbsent(listing.getKey(row), _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, false)))
          .put(listing.eventTimes()[row], listing.columns().get(1).getValue(row));
    }

    assertThat(listing.rowCount()).isGreaterThan(OPTIONS.instrumentCount());
    assertThat(IntStream.range(0, trades.rowCount()))
        .map(row -> states.get(trades.getKey(row)).floorEntry(trades.eventTimes()[row]).getValue())
        .doesNotContain(false);
  }

  private static List<List<?>> listRows(RecordBatch batch) {
    return IntStream.range(0, batch.rowCount())
        .<List<?>>mapToObj(row ->
            List.of(
                batch.getKey(row),
                batch.eventTimes()[row],
                batch.knownTimes()[row],
                batch.recordIds()[row],
                batch.deleted()[row],
                batch.columns().stream().map(column -> column.getValue(row)).toList()))
        .toList();
  }
}
