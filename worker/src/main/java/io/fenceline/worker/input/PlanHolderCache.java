package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.flow.plan.Plan;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the most recently used values that hold plans, up to a count and a size. A plan that
 * several values hold counts once. The newest value stays whatever its size, because its task is
 * about to ask for it again. Thread-safe.
 */
public final class PlanHolderCache<K, V> {
  private static final int NODE_BYTE_COUNT = 1_000;

  private final int maxCount;
  private final long maxByteCount;
  private final Function<V, List<Plan>> planLister;

  /** Lets concurrent misses share one load. {@link #recentValues} keeps its values reachable. */
  private final Cache<K, V> values =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final SequencedMap<K, V> recentValues = new LinkedHashMap<>(16, 0.75f, true);
  private final IdentityHashMap<Plan, Integer> holderCounts = new IdentityHashMap<>();
  private long byteCount;

  public PlanHolderCache(int maxCount, Function<V, List<Plan>> planLister) {
    this(maxCount, MemoryUse.CACHED_PLANS.getLimit(), planLister);
  }

  PlanHolderCache(int maxCount, long maxByteCount, Function<V, List<Plan>> planLister) {
    this.maxCount = maxCount;
    this.maxByteCount = maxByteCount;
    this.planLister = planLister;
  }

  public V getValue(K key, Supplier<V> loader) {
    V value = values.get(key, _ -> loader.get());
    retainValue(key, value);
    return value;
  }

  synchronized List<K> listRetainedKeys() {
    return List.copyOf(recentValues.keySet());
  }

  private synchronized void retainValue(K key, V value) {
    if (recentValues.putIfAbsent(key, value) == null) {
      countPlans(value, 1);
      while (recentValues.size() > 1
          && (recentValues.size() > maxCount || byteCount > maxByteCount)) {
        countPlans(recentValues.pollFirstEntry().getValue(), -1);
      }
    }
  }

  private void countPlans(V value, int change) {
    for (Plan plan : planLister.apply(value)) {
      int oldCount = holderCounts.getOrDefault(plan, 0);
      holderCounts.compute(plan, (_, _) -> oldCount + change == 0 ? null : oldCount + change);
      if (oldCount == 0 || oldCount + change == 0) {
        byteCount += (long) change * NODE_BYTE_COUNT * plan.getNodes().size();
      }
    }
  }
}
