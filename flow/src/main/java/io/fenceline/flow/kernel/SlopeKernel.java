package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;

/** The slope at {@code position}, from 1, of a regression across keys. */
public record SlopeKernel(Fitter fitter, int position) implements CrossSectionKernel.Statistic {
  /** Equal fitters give equal slopes for the same members, so kernels can share a fit. */
  public record Fitter(Regression.Model model, boolean isWeighted) {
    public double[] computeSlopes(double[][] members, int count) {
      Regression fit =
          isWeighted
              ? WeightedRegressions.fitRegression(model, members, count)
              : CrossSectionKernels.fitRegression(model, members, count);
      return fit.getSlopes();
    }
  }

  @Override
  public double computeValue(double[][] members, int count) {
    return fitter.computeSlopes(members, count)[position - 1];
  }

  public static SlopeKernel of(Options options) {
    return new SlopeKernel(
        new Fitter(Regression.Model.of(options), options.contains("weight")), options.getInt("i"));
  }
}
