/** The endpoints and records for flows, aliases and calendars. */
package io.fenceline.client.flows;
