package io.fenceline.engine.bars.block;

import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that an evaluation of a plan reads.
 *
 * @param groups a prefix of the result of {@link BarBlockPlanner#planGroups}
 * @param barBlocks for each group, the blocks of its aggregates
 * @param columns one for each of {@link Plan#listColumnIds}
 */
public record FragmentBlocks(
    List<BarBlockGroup> groups, List<List<BarBlock>> barBlocks, List<ColumnBlocks> columns) {
  /** The consecutive blocks of each bucket, of which the rows [firstRow, lastRow] are read. */
  public record ColumnBlocks(List<List<BarBlock>> buckets, long firstRow, long lastRow) {
    private ColumnBlocks selectRows(long first, long last) {
      return new ColumnBlocks(
          buckets.stream()
              .map(
                  blocks -> blocks.stream().filter(each -> each.overlapsBars(first, last)).toList())
              .toList(),
          Math.max(first, firstRow),
          Math.min(last, lastRow));
    }
  }

  /** Returns what the windows [firstWindow, lastWindow] of {@code plan} read. */
  FragmentBlocks selectWindows(Plan plan, long firstWindow, long lastWindow) {
    long firstStep = plan.getSchedule().getLastBarOfWindow(firstWindow);
    long lastStep = plan.getSchedule().getLastBarOfWindow(lastWindow);
    long firstBar = firstStep - plan.getLookbackBars();
    List<BarBlockGroup> selectedGroups = new ArrayList<>();
    List<List<BarBlock>> selectedBlocks = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      BarBlockGroup.Extent extent = groups.get(index).extent();
      if (extent.firstBar() <= lastStep && extent.firstBar() + extent.barCount() > firstBar) {
        selectedGroups.add(groups.get(index));
        selectedBlocks.add(barBlocks.get(index));
      }
    }
    List<ColumnBlocks> selectedColumns = new ArrayList<>();
    for (int id : plan.listColumnIds()) {
      ColumnBlocks column = columns.get(selectedColumns.size());
      int history = plan.getHistory(id);
      selectedColumns.add(
          history == 0
              ? column.selectRows(firstWindow, lastWindow)
              : column.selectRows(firstStep - history, lastStep));
    }
    return new FragmentBlocks(selectedGroups, selectedBlocks, selectedColumns);
  }
}
