package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultSliceTest {

  @Test
  void namesTheWindowKeyAndColumnOfAMismatch() {
    byte[] published = encodeWindows(0, 1, 2, 3);
    byte[] computed = encodeWindows(1, 2, 4);

    new ResultSlice(new WindowRange(1, 2), computed).verifyWindows(published);

    assertThatThrownBy(
            () -> new ResultSlice(new WindowRange(1, 3), computed).verifyWindows(published))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.HASH_MISMATCH)
        .hasMessageContainingAll("1970-01-03T00:00:00Z", "key=B", "column=score");
  }

  @Test
  void mergesOnlyTheSlicedWindows() {
    byte[] merged =
        ResultSlice.mergeSlices(
            List.of(
                new ResultSlice(new WindowRange(1, 3), encodeWindows(0, 1, 2, 3, 9)),
                new ResultSlice(new WindowRange(3, 4), encodeWindows(3, Double.NaN, 9))));

    assertThat(merged).isEqualTo(encodeWindows(1, 2, 3, Double.NaN));
  }

  static byte[] encodeWindows(long firstWindow, double... values) {
    var writer = new ResultBlobWriter();
    for (int index = 0; index < values.length; index++) {
      long window = firstWindow + index;
      double[][] columns = {{0, values[index]}};
      writer.append(
          new WindowResult(
              window,
              window * Times.DAY,
              window * Times.DAY,
              List.of("score"),
              ResultKeys.of(List.of("A", "B")),
              columns));
    }
    return writer.finish();
  }
}
