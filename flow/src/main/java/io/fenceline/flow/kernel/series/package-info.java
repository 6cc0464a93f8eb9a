/** The arithmetic of time-series operators. */
package io.fenceline.flow.kernel.series;
