package io.fenceline.testing.generator;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.columns.BlockProvider;
import io.fenceline.engine.columns.ColumnComputer;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Node;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Computes and caches blocks on the calling thread, by their ids as a worker does. Not thread-safe.
 */
public final class LocalBlocks {
  private final Map<ContentHash, BarBlock> blocks = new HashMap<>();
  private int columnHitCount;

  /**
   * Evaluates the windows [firstWindow, lastWindow] of a task whose run has {@code bounds}, and
   * returns the number of keys that it evaluated.
   */
  public int evaluateWindows(
      Fragment fragment,
      TestSegments segments,
      long frontier,
      FragmentLoader.Bounds bounds,
      long firstWindow,
      long lastWindow,
      Consumer<WindowResult> consumer) {
    BarSource source =
        new Provider(segments, frontier)
            .createLoader()
            .loadPrefix(fragment, firstWindow, lastWindow, bounds)
            .source();
    try (var evaluator = new Evaluator(fragment.plan(), source)) {
      for (long window = firstWindow; window <= lastWindow; window++) {
        consumer.accept(evaluator.evaluateWindow(window));
      }
    }
    return source.getKeyCount();
  }

  /** Returns how often a column's block was found in the cache. */
  public int getColumnHitCount() {
    return columnHitCount;
  }

  public long getByteCount() {
    return blocks.values().stream().mapToLong(BarBlock::getByteCount).sum();
  }

  public void evictBlocks(Predicate<ContentHash> isEvicted) {
    blocks.keySet().removeIf(isEvicted);
  }

  private final class Provider implements BlockProvider {
    private final TestSegments segments;
    private final long frontier;

    Provider(TestSegments segments, long frontier) {
      this.segments = segments;
      this.frontier = frontier;
    }

    FragmentLoader createLoader() {
      return new FragmentLoader(this, segments.getManifests(), frontier);
    }

    @Override
    public List<List<BarBlock>> loadBarBlocks(List<BarBlockGroup> groups, long lastRequiredBar) {
      return groups.stream().map(this::loadGroup).toList();
    }

    private List<BarBlock> loadGroup(BarBlockGroup group) {
      List<Node.Aggregate> missing =
          group.aggregates().stream()
              .filter(each -> !blocks.containsKey(group.getBlockId(each)))
              .toList();
      if (!missing.isEmpty()) {
        Iterator<BarBlock> computed =
            BarBlockComputer.computeBlocks(group.withAggregates(missing), segments).iterator();
        missing.forEach(each -> blocks.put(group.getBlockId(each), computed.next()));
      }
      return group.aggregates().stream()
          .map(each -> requireNonNull(blocks.get(group.getBlockId(each))))
          .toList();
    }

    @Override
    public Supplier<BarBlock> requestColumnBlock(
        Column column, ColumnRange range, FragmentLoader.Bounds bounds) {
      return () -> {
        BarBlock block = blocks.get(range.getBlockId(column));
        columnHitCount += block == null ? 0 : 1;
        if (block == null) {
          block =
              computeColumnBlock(
                  column, range, createLoader().loadColumnSource(column, range, bounds));
          blocks.put(range.getBlockId(column), block);
        }
        return block;
      };
    }

    @Override
    public BarBlock computeColumnBlock(Column column, ColumnRange range, BarSource source) {
      return ColumnComputer.computeBlock(column, range, source, () -> {});
    }
  }
}
