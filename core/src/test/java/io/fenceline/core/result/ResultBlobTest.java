package io.fenceline.core.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ResultBlobTest {
  @Test
  void windowsAndHashesSurviveEncoding() {
    List<WindowResult> windows =
        List.of(
            createResult(-1, List.of()),
            createResult(0, List.of("A", "ÅLB"), 1, Double.NaN),
            createResult(1, List.of("A", "ÅLB"), 2, 3),
            createResult(2, List.of(""), 4));
    var writer = new ResultBlobWriter();
    windows.forEach(writer::append);

    ResultBlob blob = ResultBlob.open(writer.finish());

    for (WindowResult expected : windows) {
      assertThat(expected.findDifference(blob.readWindow(expected.window()))).isEmpty();
      assertThat(blob.getEntry(expected.window()).contentHash()).isEqualTo(expected.computeHash());
    }
  }

  @Test
  void changedKeyOrValueChangesTheHashAndIsNamed() {
    WindowResult expected = createResult(0, List.of("A", "BC"), 1, 2);
    WindowResult otherKeys = createResult(0, List.of("AB", "C"), 1, 2);
    WindowResult otherValue = createResult(0, List.of("A", "BC"), 1, 3);

    assertThat(expected.computeHash()).isNotIn(otherKeys.computeHash(), otherValue.computeHash());
    assertThat(expected.findDifference(otherKeys).orElseThrow()).contains("key=AB");
    assertThat(expected.findDifference(otherValue).orElseThrow()).contains("key=BC, column=x");
  }

  @Test
  void refusesUnknownFormatVersion() {
    var writer = new ResultBlobWriter();
    writer.append(createResult(0, List.of()));
    byte[] bytes = writer.finish();
    bytes[4] = 9;

    assertThatThrownBy(() -> ResultBlob.open(bytes)).hasMessageContaining("format version 9");
  }

  private static WindowResult createResult(long window, List<String> keys, double... values) {
    return new WindowResult(
        window, window, window + 1, List.of("x"), ResultKeys.of(keys), new double[][] {values});
  }
}
