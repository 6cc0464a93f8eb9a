/** Evaluates the per-key parts of a batch plan for one tile of keys after another. */
package io.fenceline.engine.staged;
