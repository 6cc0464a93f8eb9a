/** Loads a fragment's inputs, and computes the blocks of columns. */
package io.fenceline.engine.columns;
