/** Checks, plans, admits and supervises runs. */
package io.fenceline.gateway.runs;
