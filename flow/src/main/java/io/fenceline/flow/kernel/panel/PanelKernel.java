package io.fenceline.flow.kernel.panel;

import io.fenceline.flow.operator.Kernel;

/** How a pooled regression sums the moments of one bar. */
public enum PanelKernel implements Kernel {
  /** In key order, so that any revision needs the whole bar again. Only stored flows use it. */
  ORDERED_SUMS,
  /** As {@link BarMoments}. */
  INTEGER_SUMS,
  /** In key order, with the last argument as the weight. */
  WEIGHTED_SUMS
}
