package io.fenceline.core.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.002, 0.05, 0.5, 0.999})
  void changingKeysSurviveEncoding(double absentFraction) {
    List<WindowResult> windows = createWindows(absentFraction);
    var writer = new ResultBlobWriter();
    windows.forEach(writer::append);

    ResultBlob blob = ResultBlob.open(writer.finish());

    for (WindowResult expected : windows.reversed()) {
      assertThat(expected.findDifference(blob.readWindow(expected.window()))).isEmpty();
    }
  }

  @Test
  void similarKeyListsShareTheirBytes() {
    List<WindowResult> windows = createWindows(0.002);
    var writer = new ResultBlobWriter();
    windows.forEach(writer::append);

    int valueByteCount = windows.stream().mapToInt(WindowResult::getValueByteCount).sum();
    assertThat(writer.finish())
        .hasSize(writer.getByteCount())
        .hasSizeLessThan(valueByteCount * 11 / 10);
  }

  private static List<WindowResult> createWindows(double absentFraction) {
    var random = new SplittableRandom(1);
    return LongStream.range(0, 50)
        .mapToObj(window -> {
          List<String> keys =
              IntStream.range(0, 1000)
                  .filter(_ -> random.nextDouble() >= absentFraction)
                  .mapToObj(index -> "Ø".repeat(index % 400 == 0 ? 200 : 1) + index)
                  .sorted()
                  .toList();
          return createResult(window, keys, random.doubles(keys.size()).toArray());
        })
        .toList();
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

  /** The expected hash is computed with Python's hashlib from docs/formats/result.md. */
  @Test
  void contentHashFollowsTheSpecification() {
    assertThat(createResult(7, List.of("A", "ÅLB"), 1.5, Double.NaN).computeHash())
        .hasToString("01e33c0e4604d098ab93d069562a4c9121283f91d32a4e5af8be99ee0c7279bc");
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
