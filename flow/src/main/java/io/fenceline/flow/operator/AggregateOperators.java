package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.CrossSectionKernels;
import io.fenceline.flow.kernel.MomentStatistic;
import io.fenceline.flow.kernel.aggregate.AggregateKernel.Latest;
import io.fenceline.flow.kernel.aggregate.CountFold;
import io.fenceline.flow.kernel.aggregate.EdgeFold;
import io.fenceline.flow.kernel.aggregate.ExtremeFold;
import io.fenceline.flow.kernel.aggregate.ProductFold;
import io.fenceline.flow.kernel.aggregate.SampleFold;
import io.fenceline.flow.kernel.aggregate.SumFold;
import java.util.List;
import java.util.Map;

/** Defines the operators that read records: the aggregates, and the joins used inside them. */
final class AggregateOperators {
  static final List<OperatorDefinition> DEFINITIONS =
      OperatorDefinition.buildAll(
          define("first", "The number or string e of the bar's first record.")
              .anyValues("e")
              .keepArgumentType()
              .kernel(_ -> EdgeFold.FIRST),
          define("last", "The number or string e of the bar's last record.")
              .anyValues("e")
              .keepArgumentType()
              .kernel(_ -> EdgeFold.LAST),
          define("min", "The minimum of e over the bar's records.")
              .values("e")
              .kernel(_ -> ExtremeFold.createMinimum()),
          define("max", "The maximum of e over the bar's records.")
              .values("e")
              .kernel(_ -> ExtremeFold.createMaximum()),
          define("sum", "The exact sum of e over the bar's records, rounded once.")
              .values("e")
              .kernel(_ -> SumFold.createSum()),
          define("product", "The product of e over the bar's records.")
              .values("e")
              .kernel(_ -> new ProductFold()),
          define("mean", "The mean of e over the bar's records.")
              .values("e")
              .kernel(_ -> SumFold.createMean()),
          define("median", "The median of e over the bar's records, with linear interpolation.")
              .values("e")
              .since(LanguageVersion.V2)
              .kernel(_ ->
                  new SampleFold(
                      CrossSectionKernels.createQuantile(new Options(Map.of("q", 0.5))))),
          define(
                  "std",
                  "The sample standard deviation of e over the bar's records; null below 2 records, exactly 0 if e is constant.")
              .values("e")
              .since(LanguageVersion.V2)
              .kernel(_ ->
                  new SampleFold(
                      CrossSectionKernels.createMomentStatistic(MomentStatistic.DEVIATION))),
          define(
                  "count",
                  "The number of the bar's records whose number or string e is not null; null, not 0, if there are none.")
              .anyValues("e")
              .kernel(_ -> new CountFold()),
          define(
                  "latest",
                  "The number or string e of the last record whose event time is in (bar end - max_age, bar end].")
              .anyValues("e")
              .parameters(Parameter.MAX_AGE)
              .keepArgumentType()
              .kernel(_ -> Latest.VALUE),
          define("latest_age", "The seconds from the record that `latest` selects to the bar end.")
              .anyValues("e")
              .parameters(Parameter.MAX_AGE)
              .kernel(_ -> Latest.AGE),
          defineJoin(
                  "previous",
                  "e of the last record before this one in the same dataset, or of the nth last.")
              .parameters(Parameter.integer("n", 1, 20).withDefault("1")),
          defineJoin(
              "asof",
              "e of the last record of e's own dataset, at or before this record's event time."));

  private AggregateOperators() {}

  private static OperatorDefinition.Builder define(String name, String description) {
    return OperatorDefinition.define(Family.AGGREGATE, name, description)
        .parameters(Parameter.WHERE);
  }

  private static OperatorDefinition.Builder defineJoin(String name, String description) {
    return OperatorDefinition.define(Family.RECORD_JOIN, name, description)
        .values("e")
        .parameters(Parameter.MAX_AGE);
  }
}
