/** Folds records into the aggregates of bars, for every mode. */
package io.fenceline.engine.bars.fold;
