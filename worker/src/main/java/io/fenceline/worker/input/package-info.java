/** Caches manifests and segments, also those of input flows. */
package io.fenceline.worker.input;
