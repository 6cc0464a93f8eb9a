package io.fenceline.flow.kernel.series;

import io.fenceline.flow.operator.Kernel;

/** A kernel of one key's last bars. Its kind decides what the engine caches for it. */
public sealed interface TimeSeriesKernel extends Kernel
    permits QuantileKernel, ReductionKernel, WindowKernel {}
