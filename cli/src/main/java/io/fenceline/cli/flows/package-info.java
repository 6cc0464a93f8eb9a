/** The commands for flows, aliases and calendars. */
package io.fenceline.cli.flows;
