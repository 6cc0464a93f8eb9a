package io.fenceline.core.result;

import io.fenceline.core.record.KeyOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Expresses the key lists of a blob's windows as runs in one sorted table. */
final class KeyListEncoder {
  /** The texts of the distinct keys in order, and each list's codes in them. */
  record Encoding(ByteBuffer texts, int keyCount, List<KeyRuns> lists) {}

  /** A key of a list's table, and where its code in the blob's table is to be stored. */
  private record Occurrence(String key, int[] newCodes, int oldCode) {}

  private KeyListEncoder() {}

  static Encoding encodeLists(List<ResultKeys> lists) {
    if (lists.size() == 1) {
      ResultKeys keys = lists.getFirst();
      return new Encoding(
          keys.getTable().gatherTexts(keys.getCodes()),
          keys.getCount(),
          List.of(new KeyRuns(new int[] {0, keys.getCount()})));
    }
    List<Occurrence> occurrences = new ArrayList<>();
    List<int[]> newCodes = new ArrayList<>();
    for (int start = 0, end; start < lists.size(); start = end) {
      end = start + 1;
      while (end < lists.size()
          && lists.get(end).getTable().hasSameCodes(lists.get(start).getTable())) {
        end++;
      }
      newCodes.addAll(
          Collections.nCopies(
              end - start, findOccurrences(lists.subList(start, end), occurrences)));
    }
    // Most keys come from the first list, so they are nearly in order.
    occurrences.sort((left, right) -> KeyOrder.compare(left.key(), right.key()));
    var table = new KeyTable.Builder();
    String lastKey = null;
    for (Occurrence occurrence : occurrences) {
      if (!occurrence.key().equals(lastKey)) {
        lastKey = occurrence.key();
        table.addKey(lastKey);
      }
      occurrence.newCodes()[occurrence.oldCode()] = table.getKeyCount() - 1;
    }
    int[] scratch = new int[2 * table.getKeyCount() + 3];
    return new Encoding(
        ByteBuffer.wrap(table.build().copyTexts()),
        table.getKeyCount(),
        IntStream.range(0, lists.size())
            .mapToObj(index -> findRuns(lists.get(index).getCodes(), newCodes.get(index), scratch))
            .toList());
  }

  /** Adds each key of lists with common codes once, and returns the array for their new codes. */
  private static int[] findOccurrences(List<ResultKeys> lists, List<Occurrence> occurrences) {
    int keyCount = lists.stream().mapToInt(keys -> keys.getTable().getKeyCount()).max().orElse(0);
    int[] newCodes = new int[keyCount];
    boolean[] isFound = new boolean[keyCount];
    lists.forEach(keys -> markCodes(keys.getCodes(), isFound));
    KeyTable table =
        Collections.max(lists, Comparator.comparingInt(keys -> keys.getTable().getKeyCount()))
            .getTable();
    IntStream.concat(Arrays.stream(lists.getFirst().getCodes()), IntStream.range(0, keyCount))
        .forEach(code -> {
          if (isFound[code]) {
            isFound[code] = false;
            occurrences.add(new Occurrence(table.getKey(code), newCodes, code));
          }
        });
    return newCodes;
  }

  private static void markCodes(int[] codes, boolean[] isFound) {
    for (int code : codes) {
      isFound[code] = true;
    }
  }

  /** Has no branch, because a universe's runs are short and irregular. */
  private static KeyRuns findRuns(int[] oldCodes, int[] newCodes, int[] bounds) {
    int count = 0;
    int end = -1;
    for (int oldCode : oldCodes) {
      int code = newCodes[oldCode];
      bounds[count] = end;
      bounds[count + 1] = code;
      count += 2 * (((code - end) | (end - code)) >>> (Integer.SIZE - 1));
      end = code + 1;
    }
    bounds[count] = end;
    return new KeyRuns(Arrays.copyOfRange(bounds, 1, count + 1));
  }
}
