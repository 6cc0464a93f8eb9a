/** Evaluates a plan's windows over a source of bars, and assembles their results. */
package io.fenceline.engine;
