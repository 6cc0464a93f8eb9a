/** The routes of imports and feeds, whose logic is in {@code io.fenceline.ingest}. */
package io.fenceline.gateway.ingest;
