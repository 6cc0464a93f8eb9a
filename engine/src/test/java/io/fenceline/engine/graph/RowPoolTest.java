package io.fenceline.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RowPoolTest {
  @Test
  void returnsAReleasedRowOnceAndOnlyForItsWidth() {
    var pool = new RowPool(10_000);
    double[] row = pool.acquireRow(100);

    pool.releaseRows(List.of(row));

    assertThat(pool.acquireRow(99)).hasSize(99);
    assertThat(pool.acquireRow(100)).isSameAs(row);
    assertThat(pool.acquireRow(100)).isNotSameAs(row);
  }

  @Test
  void dropsTheLeastRecentlyUsedWidthWhenItIsFull() {
    var pool = new RowPool(2_000);
    double[] olderRow = pool.acquireRow(100);
    double[] newerRow = pool.acquireRow(200);

    pool.releaseRows(List.of(olderRow, newerRow));

    assertThat(pool.acquireRow(100)).isNotSameAs(olderRow);
    assertThat(pool.acquireRow(200)).isSameAs(newerRow);
  }
}
