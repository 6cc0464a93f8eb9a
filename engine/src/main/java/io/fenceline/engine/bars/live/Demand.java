package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What streams read of a {@link Series}.
 *
 * @param keys null for all keys
 * @param horizon the greatest age, in bars, at which a revision matters
 */
public record Demand(@Nullable Set<String> keys, int horizon) {
  /** Returns the demand of each of the plan's aggregates. */
  public static List<Demand> listDemands(Plan plan) {
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    List<Demand> demands = new ArrayList<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      List<String> keys = aggregate.input().keys();
      demands.add(
          new Demand(keys == null ? null : new HashSet<>(keys), lookbacks.applyAsInt(aggregate)));
    }
    return demands;
  }

  /** Tells whether {@code keys} include {@code otherKeys}. Null stands for all keys. */
  public static boolean includesKeys(@Nullable Set<String> keys, @Nullable Set<String> otherKeys) {
    return keys == null || (otherKeys != null && keys.containsAll(otherKeys));
  }

  public boolean covers(Demand other) {
    return horizon >= other.horizon && includesKeys(keys, other.keys);
  }

  /**
   * Returns a demand that covers both. New keys widen it to all keys, so that it changes once for
   * any number of streams.
   */
  public Demand merge(Demand other) {
    return new Demand(
        includesKeys(keys, other.keys) ? keys : null, Math.max(horizon, other.horizon));
  }

  /** Rounds a horizon up by at most a quarter, so that it rarely grows when streams join. */
  public static int roundStepCount(int stepCount) {
    int unit = Math.max(1, Integer.highestOneBit(stepCount) / 4);
    return Math.ceilDiv(stepCount, unit) * unit;
  }
}
