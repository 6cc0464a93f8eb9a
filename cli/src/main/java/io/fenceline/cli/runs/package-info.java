/** The commands that start and control runs, sweeps and streams. */
package io.fenceline.cli.runs;
