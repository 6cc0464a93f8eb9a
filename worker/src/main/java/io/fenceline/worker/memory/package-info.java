/** A worker's memory pool, and the caches that it shares with its host. */
package io.fenceline.worker.memory;
