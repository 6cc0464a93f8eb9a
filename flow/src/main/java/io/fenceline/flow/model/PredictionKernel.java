package io.fenceline.flow.model;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.FailureKernels;
import java.util.Arrays;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;

/** Scores features. The first argument is the string code of the model. Not thread-safe. */
public final class PredictionKernel implements ElementwiseKernel {
  private final DoubleFunction<String> stringDecoder;
  private final TreeScorers scorers;
  private final int featureCount;
  private double modelCode;
  private @Nullable ElementwiseKernel kernel;

  public PredictionKernel(
      DoubleFunction<String> stringDecoder, TreeScorers scorers, int featureCount) {
    this.scorers = scorers;
    this.featureCount = featureCount;
    this.stringDecoder = stringDecoder;
  }

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    double code = arguments[0][0];
    if (Double.isNaN(code)) {
      Arrays.fill(result, 0, count, Double.NaN);
      return;
    }
    if (kernel == null || code != modelCode) {
      kernel = createKernel(scorers.getScorer(stringDecoder.apply(code)));
      modelCode = code;
    }
    kernel.apply(Arrays.copyOfRange(arguments, 1, arguments.length), result, count);
  }

  private ElementwiseKernel createKernel(Scorer scorer) {
    if (scorer.getFeatureCount() == featureCount) {
      return scorer.createKernel();
    }
    // The plan has a check that fails each window which reads these values.
    String message =
        "predict was given %s features, but the model version has featureCount=%s"
            .formatted(featureCount, scorer.getFeatureCount());
    return (_, result, count) ->
        Arrays.fill(result, 0, count, FailureKernels.encodeFailure(message));
  }
}
