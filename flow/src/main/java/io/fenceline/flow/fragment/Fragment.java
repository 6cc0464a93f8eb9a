package io.fenceline.flow.fragment;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A part of a flow that one evaluator computes.
 *
 * @param columns what computes each of {@link Plan#listColumnIds}
 * @param keyCount an estimate of the number of keys
 * @param selectedFraction an estimate of the part of the keys that its masks leave to evaluate
 * @param height 0 without columns, and otherwise more than that of each column's fragment
 * @param allowsStages false if the row graph must evaluate all of it, as a check of the stages
 */
public record Fragment(
    Plan plan,
    List<Column> columns,
    long keyCount,
    double selectedFraction,
    int height,
    boolean allowsStages) {
  Fragment(Plan plan, List<Column> columns, long keyCount, double selectedFraction) {
    this(
        plan,
        columns,
        keyCount,
        selectedFraction,
        columns.stream().mapToInt(column -> column.fragment().height + 1).max().orElse(0),
        true);
  }

  /** Returns {@code plan} without cuts. */
  public static Fragment of(Plan plan, long keyCount) {
    return new Fragment(plan, List.of(), keyCount, 1);
  }

  /** Returns this fragment with {@link #allowsStages} false, also in all its columns. */
  public Fragment withoutStages() {
    return removeStages(new HashMap<>());
  }

  private Fragment removeStages(Map<ContentHash, Column> copiesById) {
    List<Column> copies = new ArrayList<>();
    for (Column column : columns) {
      if (!copiesById.containsKey(column.id())) {
        Fragment copy = column.fragment().removeStages(copiesById);
        copiesById.put(
            column.id(), column.withLayout(copy, column.blockWindowCount(), column.bucketCount()));
      }
      copies.add(copiesById.get(column.id()));
    }
    return new Fragment(plan, copies, keyCount, selectedFraction, height, false);
  }

  /** Estimates the CPU nanoseconds of a task before its first window. Its masks start earlier. */
  public long estimateWarmUpCost() {
    return (long) (plan.estimateWarmUpCost(keyCount) * selectedFraction)
        + streamMasks().mapToLong(Fragment::estimateWarmUpCost).sum();
  }

  /** Returns the hashes of the nodes that a task, or one of its masks, reads as shared columns. */
  public Set<ContentHash> findSharedHashes() {
    Set<ContentHash> hashes = new HashSet<>();
    Iterator<Integer> ids = plan.listColumnIds().iterator();
    for (Column column : columns) {
      ContentHash hash = plan.getNodeHash(ids.next());
      hashes.addAll(
          column.purpose() == Column.Purpose.SHARING
              ? Set.of(hash)
              : column.fragment().findSharedHashes());
    }
    return hashes;
  }

  /** Returns the columns that it reads, however indirectly, each once. */
  public Map<ContentHash, Column> indexColumns() {
    Map<ContentHash, Column> index = new LinkedHashMap<>();
    addColumns(index);
    return index;
  }

  /**
   * Estimates the CPU nanoseconds that a task spends on a window, if the other columns than masks
   * are cached.
   */
  public long estimateWindowCost() {
    return (long) (plan.estimateWindowCost(keyCount) * selectedFraction)
        + streamMasks()
            .mapToLong(mask -> mask.estimateWindowCost() * countWindowsPerWindow(mask))
            .sum();
  }

  /** Estimates the CPU nanoseconds of the lookbacks of the columns that have several buckets. */
  public long estimateBucketWarmUpCost() {
    return streamBucketedFragments().mapToLong(Fragment::estimateWarmUpCost).sum();
  }

  /** Estimates the CPU nanoseconds that those columns spend on each window of this fragment. */
  public long estimateBucketWindowCost() {
    return streamBucketedFragments()
        .mapToLong(input -> input.estimateWindowCost() * countWindowsPerWindow(input))
        .sum();
  }

  /**
   * Estimates its share of the CPU nanoseconds that the shared columns with one bucket spend on
   * each of its windows. {@code getReaderCount} has the number of flows that read a node, by its
   * hash.
   */
  public long estimateSharedWindowCost(ToIntFunction<ContentHash> getReaderCount) {
    Map<ContentHash, Long> nanosByColumnId = new HashMap<>();
    List<Fragment> readers = new ArrayList<>(List.of(this));
    indexColumns().values().forEach(column -> readers.add(column.fragment()));
    for (Fragment reader : readers) {
      Iterator<Integer> ids = reader.plan.listColumnIds().iterator();
      for (Column column : reader.columns) {
        ContentHash hash = reader.plan.getNodeHash(ids.next());
        if (column.purpose() == Column.Purpose.SHARING && column.bucketCount() <= 1) {
          Fragment input = column.fragment();
          nanosByColumnId.computeIfAbsent(
              column.id(),
              _ ->
                  input.estimateWindowCost()
                      * countWindowsPerWindow(input)
                      / getReaderCount.applyAsInt(hash));
        }
      }
    }
    return nanosByColumnId.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Estimates the size of one window's result. */
  public long estimateResultBytes() {
    return plan.estimateResultBytes((long) Math.ceil(keyCount * selectedFraction));
  }

  /** Estimates the heap of a task, which computes its masks before the rest. */
  public long estimateMemoryBytes() {
    return streamMasks()
        .mapToLong(Fragment::estimateMemoryBytes)
        .reduce(plan.estimateMemoryBytes(keyCount), Math::max);
  }

  /**
   * Returns a number of windows whose columns take about {@code byteCount}, or one block of each if
   * that is more.
   */
  public long countWindowsWithin(long byteCount) {
    long blockWindowCount =
        columns.stream()
            .mapToLong(
                column -> column.blockWindowCount() / countWindowsPerWindow(column.fragment()))
            .min()
            .orElse(0);
    return Math.max(1, Math.max(blockWindowCount, byteCount / (1 + countColumnBytesPerWindow())));
  }

  private long countColumnBytesPerWindow() {
    long byteCount = 0;
    for (Column column : columns) {
      Fragment fragment = column.fragment();
      byteCount +=
          countWindowsPerWindow(fragment)
              * (column.purpose() == Column.Purpose.MASKING
                  ? fragment.countColumnBytesPerWindow()
                  : Double.BYTES * (fragment.plan.isSummary() ? 1 : keyCount));
    }
    return byteCount;
  }

  private long countWindowsPerWindow(Fragment input) {
    return plan.getSchedule().getMaxBarsPerWindow()
        / input.plan.getSchedule().getMaxBarsPerWindow();
  }

  private Stream<Fragment> streamBucketedFragments() {
    return indexColumns().values().stream()
        .filter(column -> column.bucketCount() > 1)
        .map(Column::fragment);
  }

  private Stream<Fragment> streamMasks() {
    return columns.stream()
        .filter(column -> column.purpose() == Column.Purpose.MASKING)
        .map(Column::fragment);
  }

  private void addColumns(Map<ContentHash, Column> index) {
    for (Column column : columns) {
      if (index.putIfAbsent(column.id(), column) == null) {
        column.fragment().addColumns(index);
      }
    }
  }
}
