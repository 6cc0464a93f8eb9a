/** The commands that read, explain and verify results. */
package io.fenceline.cli.results;
