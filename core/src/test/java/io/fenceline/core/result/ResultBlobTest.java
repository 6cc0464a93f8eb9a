package io.fenceline.core.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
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

  /** The columns have each encoding, with and without nulls. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 256, 30_001})
  void decodesOnlyTheSelectedColumns(int rowCount) {
    var random = new SplittableRandom(1);
    List<String> keys = IntStream.range(0, rowCount).mapToObj("K%05d"::formatted).toList();
    List<String> names = IntStream.range(0, 10).mapToObj("c%d"::formatted).toList();
    double[][] columns = new double[names.size()][rowCount];
    for (int index = 0; index < columns.length; index++) {
      for (int row = 0; row < rowCount; row++) {
        double[] values = {
          random.nextDouble(), random.nextInt(9_999) / 100.0, row % 3 * Math.PI, 7, Double.NaN
        };
        columns[index][row] = index % 2 == 1 && row % 7 == 0 ? Double.NaN : values[index / 2];
      }
    }
    byte[] bytes =
        encodeWindows(List.of(new WindowResult(0, 0, 1, names, ResultKeys.of(keys), columns)));
    ResultIndex.Reference reference = ResultIndex.createReference(bytes);

    for (int index = 1; index < names.size(); index++) {
      List<String> selected = List.of(names.get(index), "c0");
      WindowResult window = ResultBlob.open(bytes).readWindow(0, selected);
      assertThat(window.columnNames()).isEqualTo(selected);
      assertThat(Arrays.deepEquals(window.columns(), new double[][] {columns[index], columns[0]}))
          .isTrue();
      if (rowCount > 256) {
        ResultBlob partial =
            ResultIndex.fetchRows(
                reference,
                createReader(bytes, new ByteArrayOutputStream()),
                0,
                1,
                List.of("K00300"));
        assertThat(Arrays.toString(partial.readWindow(0, selected).columns()[0]))
            .isEqualTo("[%s]", columns[index][300]);
      }
    }
  }

  @Test
  void similarKeyListsShareTheirBytes() {
    List<WindowResult> windows = createWindows(0.002);
    var writer = new ResultBlobWriter();
    windows.forEach(writer::append);

    int valueByteCount = windows.stream().mapToInt(WindowResult::getRowCount).sum() * Double.BYTES;

    assertThat(writer.finish()).hasSizeLessThan(valueByteCount * 11 / 10);
  }

  @Test
  void storesOnlyTheChangesOfAFragmentedUniverse() {
    var random = new SplittableRandom(1);
    var members = new BitSet();
    random.ints(2_000, 0, 4_000).forEach(members::set);
    List<WindowResult> windows = new ArrayList<>();
    for (int window = 0; window < 200; window++) {
      random.ints(window % 3 * 10L, 0, 4_000).forEach(members::flip);
      List<String> keys = members.stream().mapToObj("K%04d"::formatted).toList();
      windows.add(createResult(window, keys, new double[keys.size()]));
    }

    byte[] bytes = encodeWindows(windows);

    assertThat(bytes)
        .hasSizeLessThan(windows.stream().mapToInt(WindowResult::getRowCount).sum() / 4);
    ResultBlob blob = ResultBlob.open(bytes);
    for (WindowResult expected : windows.reversed()) {
      assertThat(expected.findDifference(blob.readWindow(expected.window()))).isEmpty();
    }
  }

  /** Release 0.3.0 wrote these bytes. */
  @Test
  void readsFormatVersion1() {
    ResultBlob blob =
        ResultBlob.open(
            Base64.getMimeDecoder()
                .decode(
                    """
                    RkxSUwEAAAAHAAAAAAAAAAQAAAABAAAAAwAAAAEAeAgAQUFBQUFBQUEIAEJCQkJCQkJCCABDQ0NDQ0NDQwQAw4VM
                    Qh8AAAAkAAAAAAAAAAAAAAAAAAAAAAD4fwAAAAAAAOA/AAAAAAAA6D8AAAAAAADwPwAAAAAAAPh/AAAAAAAA+D8A
                    AAAAAAD8Px8AAAAeAAAAAAAAAAAAAEAAAAAAAAD4fwAAAAAAAARAWMzCsvtVmE8VBNctSIzxTOwsUNcvbtrx5JYi
                    /wDKCs0HAAAAAAAAAAgAAAAAAAAABAAAAEMAAAABAAAASwAAAPnZvBT7kY3AGHoEIUE4m8RH+uyvh8FCa3S492+n
                    xTVcCAAAAAAAAAAJAAAAAAAAAAQAAABDAAAAAQAAAGsAAACRL8vImYVBS6XOKWWJvveb9gYYi5/O980Wbi3bH/8Q
                    wgkAAAAAAAAACgAAAAAAAAADAAAAiwAAAAEAAACTAAAAGw8KUO7Jgt/8SEhB9VdbUVJuGc5Cvg75QvjFFXvXqSoK
                    AAAAAAAAAAsAAAAAAAAAAAAAAKsAAAAAAAAAqwAAAA==
                    """));
    List<String> keys = List.of("AAAAAAAA", "BBBBBBBB", "CCCCCCCC", "ÅLB");

    for (WindowResult expected :
        List.of(
            createResult(7, keys, 0, Double.NaN, 0.5, 0.75),
            createResult(8, keys, 1, Double.NaN, 1.5, 1.75),
            createResult(9, keys.subList(0, 3), 2, Double.NaN, 2.5),
            createResult(10, List.of()))) {
      assertThat(expected.findDifference(blob.readWindow(expected.window(), List.of("x"))))
          .isEmpty();
      assertThat(expected.findDifference(blob.readWindow(expected.window()))).isEmpty();
      assertThat(blob.getEntry(expected.window()).contentHash()).isEqualTo(expected.computeHash());
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.05, 0.3})
  void fetchesOnlyTheChunksOfTheSelectedKeys(double absentFraction) {
    List<WindowResult> windows = createWindows(absentFraction);
    byte[] bytes = encodeWindows(windows);
    List<String> keys = List.of("absent", "Ø1", "Ø10", "Ø101");
    var fetched = new ByteArrayOutputStream();

    ResultBlob blob =
        ResultIndex.fetchRows(
            ResultIndex.createReference(bytes), createReader(bytes, fetched), 10, 70, keys);

    assertThat(fetched.size()).isLessThan(bytes.length * 4 / 10);
    for (WindowResult whole : windows.subList(10, 70)) {
      List<String> wholeKeys = whole.keys().toList();
      List<String> presentKeys = keys.stream().filter(wholeKeys::contains).toList();
      double[] values =
          presentKeys.stream()
              .mapToDouble(key -> whole.columns()[0][wholeKeys.indexOf(key)])
              .toArray();
      assertThat(
              createResult(whole.window(), presentKeys, values)
                  .findDifference(blob.readWindow(whole.window())))
          .isEmpty();
    }
  }

  @Test
  void verifiesTheIndexAndEachFetchedChunk() {
    List<WindowResult> windows = createWindows(0.05);
    byte[] bytes = encodeWindows(windows);
    ResultIndex.Reference reference = ResultIndex.createReference(bytes);
    ResultIndex.RangeReader reader = createReader(bytes, new ByteArrayOutputStream());
    int last = windows.size() - 1;

    bytes[bytes.length - 1] ^= 1;
    assertThat(
            windows
                .get(3)
                .findDifference(
                    ResultIndex.fetchRows(reference, reader, 3, 4, List.of()).readWindow(3)))
        .isEmpty();
    assertThatThrownBy(() -> ResultIndex.fetchRows(reference, reader, last, last + 1, List.of()))
        .hasMessage("corrupt");
    bytes[reference.byteCount() - 1] ^= 1;
    assertThatThrownBy(() -> ResultIndex.fetchRows(reference, reader, 3, 3, List.of()))
        .hasMessage("corrupt");
  }

  @Test
  void sortsTheKeysOfAGrowingTable() {
    var table = new KeyTable.Builder();
    List.of("M", "C").forEach(table::addKey);
    var first = new ResultKeys(table.build(), new int[] {1, 0});
    List.of("Z", "A", "D").forEach(table::addKey);
    var second = new ResultKeys(table.build(), new int[] {3, 1, 4, 2});

    ResultBlob blob =
        ResultBlob.open(
            encodeWindows(
                List.of(
                    new WindowResult(0, 0, 1, List.of("x"), first, new double[][] {{1, 2}}),
                    new WindowResult(
                        1, 1, 2, List.of("x"), second, new double[][] {{3, 4, 5, 6}}))));

    assertThat(blob.readWindow(0).keys().toList()).containsExactly("C", "M");
    WindowResult expected = createResult(1, List.of("A", "C", "D", "Z"), 3, 4, 5, 6);
    assertThat(expected.findDifference(blob.readWindow(1))).isEmpty();
    assertThat(blob.getEntry(1).contentHash()).isEqualTo(expected.computeHash());
  }

  private static byte[] encodeWindows(List<WindowResult> windows) {
    var writer = new ResultBlobWriter();
    windows.forEach(writer::append);
    return writer.finish();
  }

  private static ResultIndex.RangeReader createReader(byte[] bytes, ByteArrayOutputStream fetched) {
    return (ranges, verifier) -> {
      var copy = new ByteArrayOutputStream();
      ranges.forEach(range -> copy.write(bytes, range.offset(), range.byteCount()));
      fetched.writeBytes(copy.toByteArray());
      if (!verifier.test(copy.toByteArray())) {
        throw new IllegalStateException("corrupt");
      }
      return copy.toByteArray();
    };
  }

  private static List<WindowResult> createWindows(double absentFraction) {
    var random = new SplittableRandom(1);
    return LongStream.range(0, 100)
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
