package io.fenceline.plugin;

import io.fenceline.flow.kernel.FailureKernels;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** The parent's side of a {@link CallBatch}. A call that throws gives a failure value. */
record JarCall(CallBatch batch) implements PluginCall<double[]> {
  @Override
  public String getOperatorName() {
    return batch.className();
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    batch.writeTo(output);
  }

  @Override
  public double[] readResult(DataInputStream input) throws IOException {
    CallResults results = CallResults.readFrom(input);
    double[] values = results.values();
    for (int index = 0; index < values.length; index++) {
      if (FailureKernels.isFailure(values[index])) {
        results.addFailure("returned the reserved value " + values[index], index, 1);
      }
    }
    results
        .failedIndexes()
        .forEach((reason, indexes) -> {
          double failure = FailureKernels.encodeFailure(describeFailure(reason));
          indexes.forEach(index -> values[index] = failure);
        });
    return values;
  }
}
