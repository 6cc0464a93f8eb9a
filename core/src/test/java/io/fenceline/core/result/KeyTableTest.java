package io.fenceline.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import java.nio.ByteBuffer;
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
}
