package io.fenceline.core.result;

import io.fenceline.core.record.KeyOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the key lists of a blob's windows, and expresses them as runs in one sorted table. Not
 * thread-safe.
 */
final class KeyListEncoder {
  /** The distinct keys in order, and each list that was added. */
  record Encoding(byte[] texts, int keyCount, List<KeyRuns> lists) {}

  private final ResultKeys firstKeys;

  // These stay empty while there is one list, which is its own table.
  private final List<String> keysById = new ArrayList<>();
  private final Object2IntOpenHashMap<String> idsByKey = new Object2IntOpenHashMap<>();
  private final List<KeyRuns> idLists = new ArrayList<>();

  /** For each code in the tables of {@code tableOrigin}, one more than its id, or 0. */
  private int[] idsByCode = {};

  private @Nullable Object tableOrigin;
  private int estimatedByteCount;

  KeyListEncoder(ResultKeys firstKeys) {
    this.firstKeys = firstKeys;
  }

  void addList(ResultKeys keys) {
    if (idLists.isEmpty()) {
      idLists.add(findIds(firstKeys));
    }
    idLists.add(findIds(keys));
  }

  /** Estimates the bytes that the lists after the first add to a blob. */
  int estimateByteCount() {
    return estimatedByteCount;
  }

  Encoding encodeLists() {
    if (idLists.isEmpty()) {
      int keyCount = firstKeys.getCount();
      return new Encoding(
          firstKeys.getTable().gatherTexts(firstKeys.getCodes()),
          keyCount,
          List.of(new KeyRuns(new int[] {0, keyCount})));
    }
    List<String> sortedKeys = new ArrayList<>(keysById);
    sortedKeys.sort(KeyOrder::compare);
    int[] codesById = new int[sortedKeys.size()];
    for (int code = 0; code < codesById.length; code++) {
      codesById[idsByKey.getInt(sortedKeys.get(code))] = code;
    }
    int[] runEndsById = new int[codesById.length];
    for (int id = codesById.length - 1; id >= 0; id--) {
      boolean isContinued = id + 1 < codesById.length && codesById[id + 1] == codesById[id] + 1;
      runEndsById[id] = isContinued ? runEndsById[id + 1] : id + 1;
    }
    return new Encoding(
        KeyTable.of(sortedKeys).copyTexts(),
        codesById.length,
        idLists.stream().map(ids -> translateRuns(ids, codesById, runEndsById)).toList());
  }

  private KeyRuns findIds(ResultKeys keys) {
    KeyTable table = keys.getTable();
    if (!table.getOrigin().equals(tableOrigin)) {
      tableOrigin = table.getOrigin();
      idsByCode = new int[table.getKeyCount()];
    }
    idsByCode = IntArrays.grow(idsByCode, table.getKeyCount());
    var bounds = new IntArrayList();
    int end = -1;
    for (int code : keys.getCodes()) {
      if (idsByCode[code] == 0) {
        idsByCode[code] = 1 + findId(table.getKey(code));
      }
      int id = idsByCode[code] - 1;
      if (id != end) {
        bounds.add(end);
        bounds.add(id);
      }
      end = id + 1;
    }
    bounds.add(end);
    estimatedByteCount += bounds.size();
    return new KeyRuns(Arrays.copyOfRange(bounds.elements(), 1, bounds.size()));
  }

  private int findId(String key) {
    int id = idsByKey.computeIfAbsent(key, _ -> keysById.size());
    if (id == keysById.size()) {
      keysById.add(key);
      estimatedByteCount += Character.BYTES + key.length();
    }
    return id;
  }

  /** {@code runEndsById} tells how far the codes of consecutive ids are consecutive too. */
  private static KeyRuns translateRuns(KeyRuns ids, int[] codesById, int[] runEndsById) {
    var bounds = new IntArrayList();
    for (int index = 0; index < ids.bounds().length; index += 2) {
      int endId = ids.bounds()[index + 1];
      for (int id = ids.bounds()[index]; id < endId; id = runEndsById[id]) {
        if (!bounds.isEmpty() && bounds.topInt() == codesById[id]) {
          bounds.popInt();
        } else {
          bounds.add(codesById[id]);
        }
        bounds.add(codesById[id] + Math.min(endId, runEndsById[id]) - id);
      }
    }
    return new KeyRuns(bounds.toIntArray());
  }
}
