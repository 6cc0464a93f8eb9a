/** The commands that inspect a running cluster and manage its nodes. */
package io.fenceline.cli.cluster;
