package io.fenceline.flow.operator;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.FailureKernels;

/** The element-wise operators of failure checks. A flow cannot name them. */
public final class FailureOperators {
  public static final OperatorDefinition RESULT =
      define("#result", "x, or null if it is a failure value.", FailureKernels::removeFailures)
          .build();
  public static final OperatorDefinition FAILURE =
      define("#failure", "A flag if x is a failure value.", FailureKernels::flagFailures).build();
  public static final OperatorDefinition ROUNDED =
      define("#rounded", "A flag if |x| is at least 2^53.", FailureKernels::flagRoundedIntegers)
          .build();
  public static final OperatorDefinition IF_PRESENT =
      define("#if_present", "x, or null if y is null.", FailureKernels::keepIfPresent)
          .anyValues("y")
          .build();
  public static final OperatorDefinition DROPPED_POSITION =
      OperatorDefinition.define(
              Family.ELEMENTWISE, "#dropped_position", "A failure value if x is not 0, else null.")
          .values("x")
          .fallible()
          .kernel(_ -> (ElementwiseKernel) FailureKernels::failDroppedPositions)
          .build();

  private FailureOperators() {}

  private static OperatorDefinition.Builder define(
      String name, String description, ElementwiseKernel kernel) {
    return OperatorDefinition.define(Family.ELEMENTWISE, name, description)
        .values("x")
        .kernel(_ -> kernel);
  }
}
