package io.fenceline.benchmarks.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.core.Codec;
import io.fenceline.market.MarketOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/**
 * Composes flows from the example of each class and from building_blocks.txt. Half of the
 * interactive runs have a new signal. The others vary the universe and the smoothing of an earlier
 * one. Not thread-safe.
 */
public final class FlowGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(?:(\\d+)\\.\\.(\\d+)|(\\w+))}");
  private static final Map<String, String> DAILY_LIBRARY =
      Map.of("daily.flow", readFile("daily.flow"), "signals.flow", readFile("signals.flow"));
  private static final Map<String, List<String>> BLOCKS_BY_GROUP =
      readFile("building_blocks.txt")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .map(line -> line.split(": ", 2))
          .collect(groupingBy(parts -> parts[0], mapping(parts -> parts[1], toList())));

  /** The sessions that a minute flow reads before its range. */
  private static final Map<LoadClass, Integer> LOOKBACKS =
      Map.of(LoadClass.MINUTE, 26, LoadClass.LARGE, 6);

  private record Signal(String expression, int n) {}

  private final DeskData data;
  private final SplittableRandom random;
  private final List<Signal> signals = new ArrayList<>();
  private final Map<LoadClass, Integer> runCounts = new HashMap<>();

  /** A parameter that gives each flow its own id, also among trials that share a cluster. */
  private long serialNumber;

  FlowGenerator(DeskData data, long seed, long firstSerialNumber) {
    this.data = data;
    random = new SplittableRandom(seed);
    serialNumber = firstSerialNumber;
  }

  /** Consecutive runs of a class alternate between its two ranges. */
  GeneratedRun generateRun(LoadClass loadClass) {
    int runIndex = runCounts.merge(loadClass, 1, Integer::sum) - 1;
    Map<String, Double> params = new HashMap<>();
    Map<String, List<Double>> grid = new HashMap<>();
    String text =
        switch (loadClass) {
          case INTERACTIVE -> {
            Signal signal = runIndex % 4 < 2 ? createSignal() : drawElement(signals);
            params.put("n", (double) signal.n());
            params.put("half_life", random.nextDouble(1.5, 8));
            params.put("universe_size", drawUniverseSize());
            yield readFile("positions.flow").replace("(gap)", "(" + signal.expression() + ")");
          }
          case SWEEP -> {
            double halfLife = random.nextDouble(1, 2);
            grid.put("n", DoubleStream.iterate(6, n -> n + 2).limit(20).boxed().toList());
            grid.put(
                "half_life",
                DoubleStream.iterate(halfLife, h -> h + 0.75).limit(10).boxed().toList());
            params.put("universe_size", drawUniverseSize());
            yield readFile("performance.flow").replace("(attention)", expandText("({signal})"));
          }
          case RISK -> {
            params.put("n", (double) random.nextInt(126, 253));
            yield composeFlow(
                "tail_risk.flow",
                "output downside_beta = {market_risk}",
                "output industry_corr = {industry_risk}",
                "output tail_ratio = {tail_risk}",
                "output worst_week = {loss_risk}");
          }
          case MINUTE -> {
            params.put("n", (double) random.nextInt(10, 41));
            yield composeFlow(
                    "seasonal.flow", "let range = {activity}", "let trend = cs_rank({trend})")
                .replace("> 0.7", expandText("> 0.{500..900}"));
          }
          case LARGE -> {
            params.put("n", (double) random.nextInt(8, 25));
            yield composeFlow(
                "pooled.flow",
                "let features = [score(move(n)), score({slow_feature}), score({price_feature}), score({volume_feature})]");
          }
          case LIVE -> throw new IllegalArgumentException("A live flow has no range");
        };
    int availableCount =
        Market.SESSION_COUNT - data.getFirstSession(loadClass.listTables().getFirst());
    int sessionCount =
        Math.min(
            availableCount,
            runIndex % 2 == 0 ? loadClass.shortSessionCount : loadClass.longSessionCount);
    int slack =
        Math.clamp(
            availableCount - sessionCount - LOOKBACKS.getOrDefault(loadClass, 0),
            0,
            Market.YEAR_SESSION_COUNT);
    return new GeneratedRun(
        loadClass,
        new FlowFiles(addSerialNumber(text), null, loadClass.isDaily() ? DAILY_LIBRARY : Map.of()),
        params,
        grid,
        Market.SESSION_COUNT - sessionCount - random.nextInt(slack + 1),
        sessionCount);
  }

  /** Returns one random member of a new sweep, as a single run. */
  GeneratedRun generateSweepMember() {
    GeneratedRun sweep = generateRun(LoadClass.SWEEP);
    Map<String, Double> params = new HashMap<>(sweep.params());
    sweep.grid().forEach((name, values) -> params.put(name, drawElement(values)));
    return new GeneratedRun(
        sweep.loadClass(),
        sweep.flow(),
        params,
        Map.of(),
        sweep.firstSession(),
        sweep.sessionCount());
  }

  /** Returns a large run over every session that has minute bars. */
  GeneratedRun generateWholeHistoryRun() {
    int firstSession = data.getFirstSession(Table.MINUTE_BARS);
    return generateRun(LoadClass.LARGE)
        .withRange(firstSession, Market.SESSION_COUNT - firstSession);
  }

  /** Returns a live flow over 100 to 800 keys. */
  String generateWatchlist() {
    String keys = drawKeysClause(random.nextInt(100, 801));
    return addSerialNumber(
        composeFlow(
                "watchlist.flow",
                "param n = {5..300}",
                "output quote_variance = {quote_measure}",
                "output effective_spread = {trade_measure}")
            .replaceAll("(?m)^input .*", "$0 " + keys));
  }

  /** Returns a live flow with cross-sections over all keys. */
  String generateWideStream() {
    return addSerialNumber(
        composeFlow(
            "watchlist.flow",
            "param n = {5..300}",
            "output quote_variance = {wide}",
            "output effective_spread = {wide}"));
  }

  /** Returns a live flow over all keys and up to ten sessions of {@code calendarName}. */
  String generateSessionStream(String calendarName) {
    return addSerialNumber(
        readFile("session_volume.flow")
            .replace("XNYS", calendarName)
            .replace("bar 1m", "bar 1s")
            .replace("min_count = 3", expandText("min_count = {2..5}")));
  }

  String drawKeysClause(int keyCount) {
    List<String> keys =
        random
            .ints(0, data.getInstrumentCount())
            .distinct()
            .limit(Math.min(keyCount, data.getInstrumentCount()))
            .mapToObj(MarketOptions::getSymbol)
            .toList();
    return "keys " + Codec.toJson(keys);
  }

  private Signal createSignal() {
    Signal signal;
    do {
      signal = new Signal(expandText("{signal}"), random.nextInt(5, 41));
    } while (signals.contains(signal));
    signals.add(signal);
    return signal;
  }

  private double drawUniverseSize() {
    return 500.0 * random.nextInt(1, 7);
  }

  /** Returns an example in which each of {@code statements} replaces the one of that name. */
  private String composeFlow(String fileName, String... statements) {
    String text = readFile(fileName);
    for (String statement : statements) {
      String name = statement.substring(0, statement.indexOf(" = "));
      Matcher line = Pattern.compile("(?m)^" + name + " +=.*").matcher(text);
      if (!line.find()) {
        throw new IllegalArgumentException("%s has no '%s'".formatted(fileName, name));
      }
      text = line.replaceFirst(expandText(statement));
    }
    return text;
  }

  private String expandText(String text) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(match ->
            match.group(3) != null
                ? expandText(drawElement(requireNonNull(BLOCKS_BY_GROUP.get(match.group(3)))))
                : Integer.toString(
                    random.nextInt(
                        Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2)) + 1)));
  }

  private String addSerialNumber(String text) {
    return text + "param serial_number = " + serialNumber++ + "\n";
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public static String readFile(String name) {
    try (InputStream input = requireNonNull(FlowGenerator.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
