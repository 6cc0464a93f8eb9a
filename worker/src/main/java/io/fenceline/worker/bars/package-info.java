/** Finds, fetches and computes the blocks of bars and columns that a task needs. */
package io.fenceline.worker.bars;
