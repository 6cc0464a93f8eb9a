package io.fenceline.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 14, 15, 300})
  void gathersAndHashesKeysOfAnyLength(int maxLength) {
    var random = new SplittableRandom(maxLength);
    String letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ".repeat(20);
    List<String> texts =
        IntStream.range(0, 400)
            .mapToObj(code -> letters.substring(code % 26, code % 26 + code % (maxLength + 1)))
            .toList();
    var keys = new ResultKeys(KeyTable.of(texts), random.ints(700, 0, 400).toArray());

    var utf8Keys = new Utf8Keys();
    utf8Keys.setKeys(keys);
    int[] endOffsets = new int[keys.getCount()];
    utf8Keys.copyEndOffsets(0, endOffsets, keys.getCount());

    assertThat(keys.getHash()).isEqualTo(ContentHash.of(KeyTable.of(keys.toList()).copyTexts()));
    assertThat(utf8Keys.getBytes())
        .isEqualTo(ByteBuffer.wrap(String.join("", keys.toList()).getBytes(UTF_8)));
    for (int row = 1; row < endOffsets.length; row++) {
      assertThat(endOffsets[row] - endOffsets[row - 1]).isEqualTo(keys.toList().get(row).length());
    }
  }

  /** The codes ascend in every other series, and each window reuses an array if it can. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 40, 900})
  void followsKeysThatChangeBetweenWindows(int changeCount) {
    var random = new SplittableRandom(changeCount);
    var utf8Keys = new Utf8Keys();
    var members = new BitSet();
    random.ints(1_500, 0, 2_000).forEach(members::set);
    int[] codes = {};
    for (int series = 0; series < 4; series++) {
      String prefix = "Å".repeat(3 * series);
      KeyTable table =
          KeyTable.of(IntStream.range(0, 2_000).mapToObj(code -> prefix + code).toList());
      int mask = series % 2 * 8;
      for (int window = 0; window < 40; window++) {
        random.ints(changeCount, 0, 2_000).forEach(members::flip);
        members.flip(window % 2 == 0 ? 0 : 1_999);
        int[] newCodes = members.stream().map(code -> code ^ mask).toArray();
        codes = codes.length == newCodes.length ? codes : new int[newCodes.length];
        System.arraycopy(newCodes, 0, codes, 0, codes.length);
        var keys = new ResultKeys(table, codes);

        utf8Keys.setKeys(keys);

        int[] endOffsets = new int[codes.length];
        utf8Keys.copyEndOffsets(0, endOffsets, codes.length);
        int[] expectedOffsets =
            keys.toList().stream().mapToInt(key -> key.getBytes(UTF_8).length).toArray();
        Arrays.parallelPrefix(expectedOffsets, Integer::sum);
        assertThat(endOffsets).isEqualTo(expectedOffsets);
        assertThat(utf8Keys.getBytes())
            .isEqualTo(ByteBuffer.wrap(String.join("", keys.toList()).getBytes(UTF_8)));
      }
    }
  }
}
