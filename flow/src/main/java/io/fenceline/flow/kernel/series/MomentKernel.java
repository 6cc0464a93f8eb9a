package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.MomentMerger;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Regression;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.operator.Options;
import java.util.ArrayList;
import java.util.List;

/** The reductions whose state is the {@link Moments} of all their arguments. */
public abstract class MomentKernel implements ReductionKernel {

  private MomentKernel() {}

  public static MomentKernel forStatistic(MomentStatistic statistic) {
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return statistic.computeValues(state, workspace);
      }
    };
  }

  public static MomentKernel forForecast(Options options) {
    var model = Regression.Model.of(options);
    return new MomentKernel() {
      @Override
      public double[] computeValues(double[][] state, History history, Workspace workspace) {
        return new Regression(model, new Moments(history.getArgumentCount()), state, workspace)
            .predictForEachSample(history.getRows(0));
      }
    };
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return new Moments(argumentCount).getComponentCount();
  }

  @Override
  public double[][] mergeParts(Parts parts, boolean skipsNulls, Workspace workspace) {
    double[][] oldest = parts.readState(0);
    var merger = new MomentMerger(oldest, skipsNulls, workspace);
    List<double[][]> bars = new ArrayList<>(MomentMerger.MAX_OBSERVATION_COUNT);
    int usedRowCount = workspace.getUsedRowCount();
    for (int index = 1; index < parts.getPartCount(); index++) {
      if (parts.getBarCount(index) > 1) {
        merger.mergeState(parts.readState(index));
      } else if (skipsNulls) {
        merger.addOptionalObservation(parts.readState(index));
      } else {
        bars.add(parts.readState(index));
        boolean isLastBar = index == parts.getPartCount() - 1 || parts.getBarCount(index + 1) > 1;
        if (isLastBar || bars.size() == MomentMerger.MAX_OBSERVATION_COUNT) {
          merger.addObservations(bars);
          bars.clear();
        }
      }
      if (bars.isEmpty()) {
        workspace.setUsedRowCount(usedRowCount);
      }
    }
    double[][] state = merger.getState();
    if (!skipsNulls) {
      state[0] = workspace.getConstantRow(parts.getTotalBarCount());
    }
    return state;
  }
}
