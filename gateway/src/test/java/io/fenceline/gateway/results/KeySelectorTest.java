package io.fenceline.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeySelectorTest {
  private final KeySelector selector = new KeySelector(List.of("C", "absent", "A", "C"));

  private WindowResult selectRows(ResultKeys keys, double... values) {
    return selector.selectRows(
        new WindowResult(0, 0, 0, List.of("x"), keys, new double[][] {values}));
  }

  @Test
  void selectsEachKeyOnceAndInOrderWhileTheKeysChange() {
    ResultKeys keys = ResultKeys.of(List.of("A", "B", "C"));

    assertThat(selectRows(keys, 1, 2, 3).keys().toList()).containsExactly("A", "C");
    assertThat(selectRows(keys, 4, 5, 6).columns()[0]).containsExactly(4, 6);
    assertThat(selectRows(ResultKeys.of(List.of("B", "C", "D")), 7, 8, 9).columns()[0])
        .containsExactly(8);
  }
}
