/** Sorts an import's rows in bounded memory. */
package io.fenceline.ingest.sort;
