/** Decodes, checks and appends the batches of a feed. */
package io.fenceline.ingest.feed;
