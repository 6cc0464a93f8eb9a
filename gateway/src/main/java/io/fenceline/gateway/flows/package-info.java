/** Binds flows to datasets, and keeps their versions, aliases and calendars. */
package io.fenceline.gateway.flows;
