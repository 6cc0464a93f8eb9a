/** Reads the versions of records from segments, as of a time. */
package io.fenceline.core.segment.query;
