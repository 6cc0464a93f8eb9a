package io.fenceline.engine.staged;

import io.fenceline.engine.graph.RowPool;
import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Pooled arrays of undefined values. Not thread-safe. */
final class TileBuffers {
  private static final int LENGTHS_PER_DOUBLING = 4;

  private final Int2ObjectMap<RowPool.Lease> leasesByLength = new Int2ObjectArrayMap<>();
  private final List<double[]> scratchTiles = new ArrayList<>();
  private final List<List<double[]>> leafTiles = new ArrayList<>();
  private final Deque<TileSeries> freeSeries = new ArrayDeque<>();

  /** Returns at least {@code vectorCount} vectors, which are valid until {@link #releaseTiles}. */
  double[] acquireTile(int vectorCount) {
    int unit = Math.max(1, Integer.highestOneBit(vectorCount) / LENGTHS_PER_DOUBLING);
    int length = Math.ceilDiv(Math.max(1, vectorCount), unit) * unit * Tiles.WIDTH;
    return leasesByLength.computeIfAbsent(length, RowPool.SHARED::openLease).acquireRow();
  }

  /** Returns the scratch tile {@code index}, which all operators share so that it stays cached. */
  double[] getScratchTile(int index, int vectorCount) {
    return getTile(scratchTiles, index, vectorCount);
  }

  private double[] getTile(List<double[]> tiles, int index, int vectorCount) {
    while (tiles.size() <= index) {
      tiles.add(new double[0]);
    }
    if (tiles.get(index).length < vectorCount * Tiles.WIDTH) {
      tiles.set(index, acquireTile(vectorCount));
    }
    return tiles.get(index);
  }

  /** Returns the tiles of a program's leaf {@code index}, which programs in turn share. */
  double[][] getLeafTiles(int index, int tileCount, int vectorCount) {
    if (leafTiles.size() == index) {
      leafTiles.add(new ArrayList<>());
    }
    double[][] tiles = new double[tileCount][];
    Arrays.setAll(tiles, tile -> getTile(leafTiles.get(index), tile, vectorCount));
    return tiles;
  }

  /** Returns the series that was released last, and so is most likely in the cache. */
  TileSeries acquireSeries(int vectorCount) {
    TileSeries series = freeSeries.isEmpty() ? new TileSeries() : freeSeries.pop();
    if (series.values.length < vectorCount * Tiles.WIDTH) {
      series.values = acquireTile(vectorCount);
    }
    return series;
  }

  void releaseSeries(TileSeries series) {
    freeSeries.push(series);
  }

  void releaseTiles() {
    leasesByLength.values().forEach(RowPool.Lease::releaseRows);
    scratchTiles.clear();
    leafTiles.clear();
    freeSeries.clear();
  }
}
