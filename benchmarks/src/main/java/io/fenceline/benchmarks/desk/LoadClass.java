package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.benchmarks.desk.data.Table;
import java.util.List;
import java.util.Locale;

/** The classes of the desk's load, each with its submissions a second and its two ranges. */
enum LoadClass {
  INTERACTIVE(3, Market.YEAR_SESSION_COUNT, 5 * Market.YEAR_SESSION_COUNT),
  SWEEP(1 / 120.0, 5 * Market.YEAR_SESSION_COUNT, 5 * Market.YEAR_SESSION_COUNT),
  RISK(1 / 5.0, Market.YEAR_SESSION_COUNT, 5 * Market.YEAR_SESSION_COUNT),
  MINUTE(1 / 2.0, 5, 20),
  LARGE(1 / 20.0, 60, 60),
  LIVE(0, 0, 0);

  final double rate;
  final int shortSessionCount;
  final int longSessionCount;

  LoadClass(double rate, int shortSessionCount, int longSessionCount) {
    this.rate = rate;
    this.shortSessionCount = shortSessionCount;
    this.longSessionCount = longSessionCount;
  }

  /** Returns the tables that its flows read. The first one determines their range. */
  List<Table> listTables() {
    return switch (this) {
      case INTERACTIVE, SWEEP, RISK -> List.of(Table.DAILY_BARS, Table.SPLITS, Table.LISTING);
      case MINUTE -> List.of(Table.MINUTE_BARS, Table.LISTING);
      case LARGE -> List.of(Table.MINUTE_BARS);
      case LIVE -> List.of(Table.QUOTES, Table.TRADES);
    };
  }

  boolean isDaily() {
    return listTables().getFirst() == Table.DAILY_BARS;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
