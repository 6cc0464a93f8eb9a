/** Batches of records in memory, and their schemas. */
package io.fenceline.core.record;
