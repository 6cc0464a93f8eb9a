/** The commands that generate, import and feed data. */
package io.fenceline.cli.ingest;
