package io.fenceline.engine.bars.block;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.StringCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies one bucket's keys out of aggregates' blocks, so that the bucket needs no scan. */
public final class BucketSlicer {
  private static final StringCodes UNCHANGED_CODES =
      new StringCodes(StringTable.encode(new String[0]), _ -> 0);

  private final ContentHash sourceKeysHash;
  private final BlockKeys keys;
  private final SlotMap map;

  private BucketSlicer(BlockKeys sourceKeys, KeyBucket bucket) {
    sourceKeysHash = sourceKeys.hash();
    StringTable table = sourceKeys.table();
    int[] slots = new int[table.size()];
    for (int key = 0, count = 0; key < slots.length; key++) {
      slots[key] = bucket.containsHash(table.hashString(key)) ? count++ : SlotMap.NO_SLOT;
    }
    map = new SlotMap(slots);
    keys = BlockKeys.of(table.selectStrings(map.keys));
  }

  /** Returns blocks with the cells that a scan of {@code bucket} gives. */
  public static List<BarBlock> sliceBlocks(List<BarBlock> blocks, KeyBucket bucket) {
    List<BarBlock> slices = new ArrayList<>();
    BucketSlicer slicer = null;
    for (BarBlock block : blocks) {
      if (slicer == null || !slicer.sourceKeysHash.equals(block.getKeys().hash())) {
        slicer = new BucketSlicer(block.getKeys(), bucket);
      }
      slices.add(slicer.sliceBlock(block));
    }
    return slices;
  }

  private BarBlock sliceBlock(BarBlock block) {
    long firstBar = block.getFirstBar();
    var rows = new RowListEncoder(map.keys.length, block.isCumulative());
    double[] row = new double[map.keys.length];
    for (long bar = firstBar; bar <= block.getLastBar(); bar++) {
      if (bar == firstBar || !block.isCumulative()) {
        Arrays.fill(row, Double.NaN);
      }
      block.readCells(bar, map, UNCHANGED_CODES, row);
      rows.addRow(row);
    }
    var revisions = new RevisionEncoder(0, BarBlock.MAX_BAR_COUNT);
    for (int index = 0; block.getRevisionStep(index) != Long.MAX_VALUE; index++) {
      int step = (int) (block.getRevisionStep(index) - firstBar);
      block.readRevisions(
          index,
          index + 1,
          firstBar,
          map,
          UNCHANGED_CODES,
          (bar, slot, value) -> revisions.addRevision(slot, (int) (bar - firstBar), step, value));
    }
    return rows.encodeBlock(firstBar, keys, block.getStrings(), revisions, new long[0]);
  }
}
