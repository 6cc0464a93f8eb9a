/** Folds feeds once for all streams, and serves the steps to other workers. */
package io.fenceline.worker.live;
