/** Turns uploaded files into one commit, and resolves repeats and revisions. */
package io.fenceline.ingest.importer;
