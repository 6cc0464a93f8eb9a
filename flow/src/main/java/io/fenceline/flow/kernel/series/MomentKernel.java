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
  private Moments moments = new Moments(0);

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
  public double[][] mergeParts(PartState[] parts, boolean skipsNulls, Workspace workspace) {
    updateLayout(parts[0].components());
    var merger = new MomentMerger(moments, parts[0].components(), skipsNulls, workspace);
    List<double[][]> bars = new ArrayList<>(MomentMerger.MAX_OBSERVATION_COUNT);
    for (int index = 1; index < parts.length; index++) {
      PartState part = parts[index];
      if (part.barCount() > 1) {
        merger.mergeState(part.components());
      } else if (skipsNulls) {
        merger.addOptionalObservation(part.components());
      } else {
        bars.add(part.components());
        boolean isLastBar = index == parts.length - 1 || parts[index + 1].barCount() > 1;
        if (isLastBar || bars.size() == MomentMerger.MAX_OBSERVATION_COUNT) {
          merger.addObservations(bars);
          bars.clear();
        }
      }
    }
    double[][] state = merger.getState();
    if (!skipsNulls) {
      state[0] = workspace.getConstantRow(PartState.countBars(parts));
    }
    return state;
  }

  private void updateLayout(double[][] state) {
    while (moments.getComponentCount() < state.length) {
      moments = new Moments(moments.variableCount() + 1);
    }
  }
}
