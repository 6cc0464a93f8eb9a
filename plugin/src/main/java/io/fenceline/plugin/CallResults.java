package io.fenceline.plugin;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The results of a {@link CallBatch}.
 *
 * @param failedIndexes by the message of a failure, the indexes of the values that its calls lack
 */
record CallResults(double[] values, Map<String, List<Integer>> failedIndexes) {
  void addFailure(String message, int firstIndex, int valueCount) {
    IntStream.range(firstIndex, firstIndex + valueCount)
        .forEach(failedIndexes.computeIfAbsent(message, _ -> new ArrayList<>())::add);
  }

  void writeTo(DataOutputStream output) throws IOException {
    CallBatch.writeDoubles(output, values);
    output.writeInt(failedIndexes.size());
    for (var entry : failedIndexes.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeInt(entry.getValue().size());
      for (int index : entry.getValue()) {
        output.writeInt(index);
      }
    }
  }

  static CallResults readFrom(DataInputStream input) throws IOException {
    var results = new CallResults(CallBatch.readDoubles(input), new HashMap<>());
    for (int messageCount = input.readInt(); messageCount > 0; messageCount--) {
      String message = input.readUTF();
      for (int indexCount = input.readInt(); indexCount > 0; indexCount--) {
        results.addFailure(message, input.readInt(), 1);
      }
    }
    return results;
  }
}
