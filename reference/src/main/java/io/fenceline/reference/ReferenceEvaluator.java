package io.fenceline.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.kernel.panel.TableKernel;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.FailureCheck;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The test oracle: evaluates each window from scratch, by the definitions in docs/language.md.
 *
 * <p>It shares the compiler and {@link Schedule} with the engine, and no evaluation code. It does
 * not support plug-ins, or models with an attachment. Not thread-safe.
 */
public final class ReferenceEvaluator {
  private static final int MIN_PARALLEL_KEY_COUNT = 1_000;
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private record Cell(int node, long bar) {
    /** The default, 31 * node + bar, collides within a lookback. */
    @Override
    public int hashCode() {
      return node * 1_000_003 + (int) bar;
    }
  }

  private final Plan plan;
  private final Schedule schedule;
  private final ReferenceRecords records;
  private final ReferenceModels models = new ReferenceModels();
  private final List<String> keys;
  private final Map<Cell, double[]> firstReleases = new HashMap<>();

  public ReferenceEvaluator(Plan plan, List<TestDataset> datasets) {
    this.plan = plan;
    this.schedule = plan.getSchedule();
    this.records = new ReferenceRecords(datasets, schedule);
    // The empty key has no records. It carries the row of a summary flow.
    this.keys =
        Stream.concat(
                Stream.of(""),
                datasets.stream()
                    .flatMap(dataset -> dataset.versions().stream())
                    .map(RecordVersion::key))
            .distinct()
            .sorted(KEY_ORDER)
            .toList();
  }

  public List<WindowRows> evaluateWindows(WindowRange windows) {
    return LongStream.range(windows.start(), windows.end()).mapToObj(this::evaluateWindow).toList();
  }

  public WindowRows evaluateWindow(long window) {
    long lastBar = schedule.getLastBarOfWindow(window);
    computeStatesThrough(lastBar);
    var evaluation = new Evaluation(lastBar);
    for (FailureCheck check : plan.getChecks()) {
      double[] flags = evaluation.getRow(check.node(), lastBar);
      for (int key = 0; key < flags.length; key++) {
        if (!Double.isNaN(flags[key])) {
          throw check.createError(
              flags[key], schedule.getWindowEnd(window), key == 0 ? null : keys.get(key));
        }
      }
    }
    int[] outputs = plan.getOutputs().stream().mapToInt(Output::node).toArray();
    SequencedMap<String, double[]> rows = new TreeMap<>(KEY_ORDER);
    for (int index = 0; index < keys.size(); index++) {
      int keyIndex = index;
      IntToDoubleFunction values = node -> evaluation.getRow(node, lastBar)[keyIndex];
      if (plan.isSummary() ? keyIndex == 0 : hasRow(outputs, values)) {
        double[] row = Arrays.stream(outputs).mapToDouble(values).toArray();
        findRowKey(keys.get(keyIndex), values).ifPresent(key -> addRow(rows, key, row));
      }
    }
    return new WindowRows(
        schedule.getWindowEnd(window), schedule.getAsOfTime(window), plan.getOutputNames(), rows);
  }

  private Optional<String> findRowKey(String key, IntToDoubleFunction values) {
    if (plan.getRowKeyIds().isEmpty()) {
      return Optional.of(key);
    }
    List<String> parts = new ArrayList<>();
    for (int id : plan.getRowKeyIds()) {
      double value = values.applyAsDouble(id);
      if (Double.isNaN(value)) {
        return Optional.empty();
      }
      parts.add(
          plan.getTyping(id).type() == ValueType.STRING
              ? records.decodeString(value)
              : new BigDecimal(Double.toString(value)).stripTrailingZeros().toPlainString());
    }
    return Optional.of(String.join(":", parts)).filter(name -> !name.isEmpty());
  }

  /** Also checks the compiler's proof that the keys of a group have equal outputs. */
  private static void addRow(Map<String, double[]> rows, String key, double[] row) {
    double[] earlier = rows.put(key, row);
    if (earlier != null && !Arrays.equals(earlier, row)) {
      throw new IllegalStateException(
          "Group '%s' has the rows %s and %s"
              .formatted(key, Arrays.toString(earlier), Arrays.toString(row)));
    }
  }

  /** Computes the bars in order, which bounds the recursion through {@code prior}. */
  private void computeStatesThrough(long lastBar) {
    plan.getStartTime()
        .ifPresent(time -> {
          for (long bar = schedule.findBar(time); bar <= lastBar; bar++) {
            for (int id : plan.getStateIds()) {
              if (bar >= schedule.getFirstBar() && !firstReleases.containsKey(new Cell(id, bar))) {
                new Evaluation(bar).getRow(id, bar);
              }
            }
          }
        });
  }

  private boolean hasRow(int[] outputs, IntToDoubleFunction values) {
    return Arrays.stream(outputs)
            .filter(node -> plan.getTyping(node).keyBound())
            .mapToDouble(values)
            .anyMatch(Double::isFinite)
        && plan.getFilter().stream().mapToDouble(values).allMatch(ReferenceElementwise::isTrue);
  }

  /** The values of all nodes for a window that ends at {@code lastBar}. */
  private final class Evaluation {
    private final long lastBar;
    private final ReferenceRecords.View view;
    private final Map<Cell, double[]> rows = new HashMap<>();

    Evaluation(long lastBar) {
      this.lastBar = lastBar;
      this.view = records.new View(schedule.getBarEnd(lastBar) + schedule.getDelay());
    }

    /** Returns the value of each key. */
    double[] getRow(int nodeId, long bar) {
      Node node = plan.getNodes().get(nodeId);
      Map<Cell, double[]> cache = node instanceof Node.Release ? firstReleases : rows;
      double[] row = cache.get(new Cell(nodeId, bar));
      if (row == null) {
        row = bar < schedule.getFirstBar() ? mapKeys(_ -> Double.NaN) : computeRow(node, bar);
        cache.put(new Cell(nodeId, bar), row);
      }
      return row;
    }

    private double[] computeRow(Node node, long bar) {
      return switch (node) {
        case Node.Constant constant -> mapKeys(_ -> constant.value());
        case Node.Text text -> mapKeys(_ -> records.encodeString(text.value()));
        case Node.BarIndex _ -> mapKeys(_ -> (double) bar);
        case Node.BarOfSession _ -> mapKeys(_ -> schedule.getBarOfSession(bar));
        case Node.Aggregate _ when schedule.getBarEnd(bar) < records.getMinEventTime() ->
            mapKeys(_ -> Double.NaN);
        case Node.Aggregate aggregate ->
            mapKeysInParallel(key -> view.evaluateAggregate(aggregate, keys.get(key), bar));
        case Node.BarDate date -> mapKeys(_ -> date.field().computeValue(schedule, bar));
        case Node.Elementwise call when call.operator().equals(OperatorCatalog.GROUP_PAIR) ->
            mapKeys(key -> encodePair(getArguments(node, key, bar)));
        case Node.Elementwise call -> {
          double[][] argumentRows = getArgumentRows(node, bar);
          String name = call.operator().getName();
          yield mapKeys(
              key -> ReferenceElementwise.evaluateCall(name, selectKey(argumentRows, key)));
        }
        case Node.TimeSeries call when call.options().contains("horizon") ->
            mapKeys(key ->
                applyFit(
                    fitForecast(call, call.options(), IntStream.of(key), bar),
                    call,
                    call.options(),
                    key,
                    bar));
        case Node.TimeSeries call -> computeTimeSeries(call, bar);
        case Node.Panel call -> computePanel(call, bar);
        case Node.TableCall call -> computeTableCall(call, bar);
        case Node.CrossSection call -> {
          double[][] argumentRows = getArgumentRows(node, bar);
          List<double[]> arguments =
              IntStream.range(0, keys.size())
                  .mapToObj(key -> selectKey(argumentRows, key))
                  .toList();
          double[] values = ReferenceCrossSection.evaluateCall(call, arguments);
          yield mapKeys(key -> values[key]);
        }
        case Node.AtKey(int argument, String key) -> {
          int index = keys.indexOf(key);
          yield mapKeys(_ -> index < 0 ? Double.NaN : getRow(argument, bar)[index]);
        }
        case Node.Key _ -> mapKeys(key -> records.encodeString(keys.get(key)));
        case Node.StringCall call ->
            mapKeys(
                key -> ReferenceStrings.evaluateCall(call, getArguments(node, key, bar), records));
        case Node.Lookup(int value, int name) ->
            mapKeys(key -> {
              double code = getRow(name, bar)[key];
              int index = Double.isNaN(code) ? -1 : keys.indexOf(records.decodeString(code));
              return index < 0 ? Double.NaN : getRow(value, bar)[index];
            });
        case Node.FirstRelease(int argument) -> new Evaluation(bar).getRow(argument, bar);
        case Node.State state ->
            schedule.getBarEnd(bar) <= plan.getStartTime().orElseThrow()
                ? mapKeys(_ -> Double.NaN)
                : new Evaluation(bar).getRow(state.argument(), bar);
        case Node.Prior(int index) -> getRow(plan.getStateIds().get(index), bar - 1);
        case Node.AdjustmentFactor(int argument) -> {
          var product = (Node.Aggregate) plan.getNodes().get(argument);
          yield mapKeys(key ->
              view.multiplyValues(
                  product, keys.get(key), schedule.getBarEnd(bar), schedule.getBarEnd(lastBar)));
        }
        case Node.Column _ -> throw new IllegalArgumentException("The plan is a fragment");
        case Node.Predict _ ->
            mapKeys(key -> {
              double[] arguments = getArguments(node, key, bar);
              return Double.isNaN(arguments[0])
                  ? Double.NaN
                  : models.predictValue(
                      records.decodeString(arguments[0]),
                      Arrays.copyOfRange(arguments, 1, arguments.length));
            });
      };
    }

    private double[] computeTimeSeries(Node.TimeSeries call, long bar) {
      Map<Integer, double[][]> rowsByAge = new ConcurrentHashMap<>();
      IntFunction<IntFunction<double[]>> histories =
          getHistories(call, call.options(), bar, rowsByAge);
      IntToDoubleFunction valueOfKey =
          key -> ReferenceTimeSeries.evaluateCall(call, histories.apply(key));
      // The empty key has only nulls, and so reads every age that another key can.
      double emptyKeyValue = valueOfKey.applyAsDouble(0);
      // Before the first record, all keys have its history.
      return rowsByAge.values().stream()
              .flatMap(Arrays::stream)
              .allMatch(ReferenceEvaluator::isUniform)
          ? mapKeys(_ -> emptyKeyValue)
          : mapKeysInParallel(valueOfKey);
    }

    /** The user's function is the definition, so only its table is derived here. */
    private double[] computeTableCall(Node.TableCall call, long lastTableBar) {
      List<Long> bars =
          LongStream.rangeClosed(lastTableBar - call.options().getInt("n") + 1, lastTableBar)
              .filter(bar -> bar >= schedule.getFirstBar())
              .boxed()
              .toList();
      List<Integer> members =
          IntStream.range(0, keys.size())
              .filter(key ->
                  bars.stream().anyMatch(bar -> !Double.isNaN(getArguments(call, key, bar)[0])))
              .boxed()
              .toList();
      var table =
          new TableKernel.Table(
              bars.stream().map(schedule::getBarEnd).toList(),
              members.stream().map(keys::get).toList(),
              (argument, bar, member) ->
                  getArguments(call, members.get(member), bars.get(bar))[argument]);
      double[] values =
          members.isEmpty()
              ? new double[0]
              : call.operator()
                  .createKernel(call.options(), TableKernel.class)
                  .computeValues(table);
      return mapKeys(key -> members.contains(key) ? values[members.indexOf(key)] : Double.NaN);
    }

    private double[] computePanel(Node.Panel call, long bar) {
      ReferenceRegression fit =
          fitForecast(call, call.options(), IntStream.range(0, keys.size()), bar);
      return mapKeys(key -> applyFit(fit, call, call.options(), key, bar));
    }

    private ReferenceRegression fitForecast(
        Node node, Options options, IntStream keyIndexes, long bar) {
      long lastBar =
          options.contains("refit")
              ? schedule.getFirstBarOfSession(schedule.getSession(bar)) - 1
              : bar;
      return ReferenceTimeSeries.fitForecast(
          keyIndexes.mapToObj(getHistories(node, options, lastBar, new HashMap<>())).toList(),
          options);
    }

    private double applyFit(
        ReferenceRegression fit, Node node, Options options, int key, long bar) {
      if (!options.contains("i")) {
        return fit.predictValue(getArguments(node, key, bar));
      }
      return options.getInt("i") == 0 ? fit.intercept() : fit.getSlope(options.getInt("i"));
    }

    /** Maps a key and an age to the arguments of {@code node}. It looks up each age's rows once. */
    private IntFunction<IntFunction<double[]>> getHistories(
        Node node, Options options, long bar, Map<Integer, double[][]> rowsByAge) {
      return key ->
          age -> {
            double[][] argumentRows = rowsByAge.get(age);
            if (argumentRows == null) {
              argumentRows = getArgumentRows(node, findBarOfAge(bar, age, options.getScope()));
              rowsByAge.put(age, argumentRows);
            }
            return selectKey(argumentRows, key);
          };
    }

    private double[][] getArgumentRows(Node node, long bar) {
      return node.arguments().stream().map(id -> getRow(id, bar)).toArray(double[][]::new);
    }

    private double[] getArguments(Node node, int key, long bar) {
      return selectKey(getArgumentRows(node, bar), key);
    }
  }

  private static double[] selectKey(double[][] rows, int key) {
    double[] values = new double[rows.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = rows[index][key];
    }
    return values;
  }

  /** Returns whether all values have the same bits. */
  private static boolean isUniform(double[] row) {
    return Arrays.equals(row, 0, row.length - 1, row, 1, row.length);
  }

  /** Returns -1, at which every expression of a calendar is null, if the scope has no such bar. */
  private long findBarOfAge(long bar, int age, Scope scope) {
    return switch (scope) {
      case ALL -> bar - age;
      case SESSION -> age <= schedule.getBarOfSession(bar) ? bar - age : -1;
      case TIME_OF_DAY -> {
        int session = schedule.getSession(bar) - age;
        int number = schedule.getBarOfSession(bar);
        yield session >= 0 && number < schedule.getBarCount(session)
            ? schedule.getFirstBarOfSession(session) + number
            : -1;
      }
    };
  }

  private double encodePair(double[] values) {
    return ReferenceElementwise.isComplete(values)
        ? records.encodeString(values[0] + " " + values[1])
        : Double.NaN;
  }

  /** Aggregates are most of the work in a check of a whole market. */
  private double[] mapKeysInParallel(IntToDoubleFunction valueOfKey) {
    if (keys.size() < MIN_PARALLEL_KEY_COUNT) {
      return mapKeys(valueOfKey);
    }
    double[] values = IntStream.range(0, keys.size()).parallel().mapToDouble(valueOfKey).toArray();
    return mapKeys(key -> values[key]);
  }

  private double[] mapKeys(IntToDoubleFunction valueOfKey) {
    double[] row = new double[keys.size()];
    Arrays.setAll(row, key -> ReferenceElementwise.toFiniteOrNull(valueOfKey.applyAsDouble(key)));
    return row;
  }
}
