package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.fragment.SharingPolicy;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Typical flows over a dataset {@code ticks}, with which a new node warms up its JVM. */
public final class SampleFlows {
  public static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("price", ColumnType.FLOAT64),
          new Schema.Column("size", ColumnType.INT64));

  public static final int KEY_COUNT = 1_000;

  private static final String HEADER =
      """
      flow warm_up
      input ticks
      let close = last(ticks.price)
      let ret = log(close / lag(close, 1))
      let volume = sum(ticks.size)
      let turnover = sum(ticks.price * ticks.size)
      """;
  private static final List<String> FLOWS =
      List.of(
          """
          bar 1m
          output a = cs_zscore(ts_sum(ret, 20, min_count = 3) / ts_std(ret, 40, min_count = 5))
          output b = close * ts_sum(volume, 10, min_count = 1) / ts_sum(turnover, 10, min_count = 1) - 1
          """,
          """
          bar 8m
          let range = (max(ticks.price) - min(ticks.price)) / first(ticks.price)
          output a = cs_rank(ts_mean(abs(ret) + range, 10, min_count = 2))
          output b = ts_max(mean(ticks.size, where = ticks.size > 50), 5, min_count = 1) / turnover
          """,
          """
          bar 2m
          let price = latest(ticks.price, 1h)
          let member = cs_top(ts_median(turnover, 10, min_count = 2), 300)
          let signal = if(member, ts_beta(ret, log(volume), 15, min_count = 4), null)
          let residual = cs_residual(clip(cs_zscore(signal), -3, 3), [log(price)])
          output a = ts_ewma(first_release(residual), 10, 3, min_count = 2) / cs_sum(abs(signal))
          """,
          """
          bar 2m
          let inside(x) = if(cs_top(ts_median(turnover, 10, min_count = 2), 300), x, null)
          let group = sign(latest(ticks.size, 1h) - 100)
          let order = ts_rank(close, 20, min_count = 3) + ts_argmax(close, 20, min_count = 3) + ts_quantile(ret, 20, 0.2, min_count = 3)
          let shape = tanh(ts_decay_linear(ret, 10, min_count = 3)) * sqrt(ts_min(pow(ret, 2), 10, min_count = 3)) - greatest(diff(close, 2), 0)
          let beta = ts_corr(ret, cs_mean(ret), 20, min_count = 5)
          output a = ts_mean(cs_rank(inside(ret)) + cs_zscore(inside(close)) + cs_demean(inside(ret), by = group), 10, min_count = 3)
          output b = cs_residual(inside(order), [shape, beta], by = group)
          """);

  private static final String STREAM =
      """
      bar 10s
      let total(x) = ts_sum(x, 600, min_count = 1)
      output a = latest(ticks.price, 8h)
      output b = total(sum(pow(log(ticks.price / previous(ticks.price, 8h)), 2)))
      output c = total(sum(ticks.size * abs(ticks.price - asof(ticks.price, 1h)))) / total(volume)
      """;

  private SampleFlows() {}

  /** Returns a flow that is typical of live streams. */
  public static Plan compileStream() {
    return compilePlan(STREAM);
  }

  /** Compiles, encodes and plans each flow, as a gateway and a worker do for a run. */
  public static List<Fragment> compileFlows() {
    return FLOWS.stream().map(SampleFlows::compileFlow).toList();
  }

  private static Plan compilePlan(String body) {
    var binding = new DatasetBinding(ContentHash.ZERO, SCHEMA);
    FlowDefinition definition =
        FlowCompiler.compile(FlowSource.of(HEADER + body), Map.of(), _ -> Optional.of(binding))
            .definition();
    return FlowCompiler.compile(FlowDefinition.decode(definition.encode()));
  }

  private static Fragment compileFlow(String body) {
    Plan plan = compilePlan(body);
    int[] useCounts = new int[plan.getNodes().size()];
    Arrays.setAll(useCounts, id -> plan.getNodes().get(id).readsOtherKeys() ? 1 : 100);
    return FragmentPlanner.planFlow(
        plan,
        KEY_COUNT,
        SharingPolicy.chooseSharedNodes(plan, KEY_COUNT, Integer.MAX_VALUE, useCounts));
  }
}
