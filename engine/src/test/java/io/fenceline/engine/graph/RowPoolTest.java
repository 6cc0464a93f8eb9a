package io.fenceline.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowPoolTest {
  @Test
  void returnsAReleasedRowOnceAndOnlyForItsWidth() {
    var pool = new RowPool(10_000);
    double[] row = useRow(pool, 100);

    assertThat(pool.openLease(99).acquireRow()).hasSize(99);
    assertThat(pool.openLease(100).acquireRow()).isSameAs(row);
    assertThat(pool.openLease(100).acquireRow()).isNotSameAs(row);
  }

  @Test
  void dropsTheLeastRecentlyUsedWidthWhenItIsFull() {
    var pool = new RowPool(2_000);
    double[] olderRow = useRow(pool, 100);
    double[] newerRow = useRow(pool, 200);

    assertThat(pool.openLease(100).acquireRow()).isNotSameAs(olderRow);
    assertThat(pool.openLease(200).acquireRow()).isSameAs(newerRow);
  }

  @Test
  void keepsItsOldRowsAndFewNewOnesOnceItHasOverflowed() {
    var pool = new RowPool(20_000);
    useRows(pool, 10, 1_000);
    Set<double[]> oldRows = useRows(pool, 10, 190);

    Set<double[]> newRows = useRows(pool, 20, 160);

    assertThat(oldRows.containsAll(useRows(pool, 10, 100))).isTrue();
    newRows.retainAll(useRows(pool, 20, 160));
    assertThat(newRows.size()).isEqualTo(10);
  }

  @Test
  void keepsMoreRowsOnlyWhileMemoryIsSpare() {
    var pool = new RowPool(0);
    pool.setLimit(1_000);
    double[] row = useRow(pool, 100);
    assertThat(useRow(pool, 100)).isSameAs(row);

    pool.setLimit(0);

    assertThat(useRow(pool, 100)).isNotSameAs(row);
  }

  @Test
  void givesConcurrentLeasesDistinctRows() {
    var pool = new RowPool(1_000_000);
    List<RowPool.Lease> leases = List.of(pool.openLease(8), pool.openLease(8));
    for (int round = 0; round < 2; round++) {
      Set<double[]> rows = Collections.newSetFromMap(new IdentityHashMap<>());
      IntStream.range(0, 2_000).forEach(index -> rows.add(leases.get(index % 2).acquireRow()));

      assertThat(rows).hasSize(2_000);
      leases.forEach(RowPool.Lease::releaseRows);
    }
  }

  private static Set<double[]> useRows(RowPool pool, int width, int count) {
    Set<double[]> rows = Collections.newSetFromMap(new IdentityHashMap<>());
    RowPool.Lease lease = pool.openLease(width);
    IntStream.range(0, count).forEach(_ -> rows.add(lease.acquireRow()));
    lease.releaseRows();
    return rows;
  }

  private static double[] useRow(RowPool pool, int width) {
    RowPool.Lease lease = pool.openLease(width);
    double[] row = lease.acquireRow();
    lease.releaseRows();
    return row;
  }
}
