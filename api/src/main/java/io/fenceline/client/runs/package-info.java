/** The endpoints and records for runs and sweeps. */
package io.fenceline.client.runs;
