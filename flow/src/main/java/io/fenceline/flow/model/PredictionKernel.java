package io.fenceline.flow.model;

import io.fenceline.flow.kernel.ElementwiseKernel;
import java.util.Arrays;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;

/** Scores features. The first argument is the string code of the model. Not thread-safe. */
public final class PredictionKernel implements ElementwiseKernel {
  private final DoubleFunction<String> stringDecoder;
  private final TreeScorers scorers;
  private final TreeScorer.Block block;
  private double modelCode;
  private @Nullable TreeScorer scorer;

  public PredictionKernel(
      DoubleFunction<String> stringDecoder, TreeScorers scorers, int featureCount) {
    this.scorers = scorers;
    block = new TreeScorer.Block(featureCount);
    this.stringDecoder = stringDecoder;
  }

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    double code = arguments[0][0];
    if (Double.isNaN(code)) {
      Arrays.fill(result, 0, count, Double.NaN);
      return;
    }
    if (scorer == null || code != modelCode) {
      scorer = scorers.getScorer(stringDecoder.apply(code));
      modelCode = code;
    }
    scorer.scoreRows(Arrays.copyOfRange(arguments, 1, arguments.length), result, count, block);
  }
}
