/** Synthetic market data for the demo and the benchmarks. */
package io.fenceline.market;
