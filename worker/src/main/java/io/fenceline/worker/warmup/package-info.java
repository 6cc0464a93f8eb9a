/** Runs sample work at a worker's start, so that the JIT compiles it. */
package io.fenceline.worker.warmup;
