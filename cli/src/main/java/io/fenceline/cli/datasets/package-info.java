/** The commands for datasets, their owners and snapshots. */
package io.fenceline.cli.datasets;
