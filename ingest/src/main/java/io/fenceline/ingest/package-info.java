/** What imports, feeds and compaction share: their context and their staging. */
package io.fenceline.ingest;
