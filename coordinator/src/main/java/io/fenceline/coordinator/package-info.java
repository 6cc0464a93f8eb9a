/** Assembles the coordinator role. */
package io.fenceline.coordinator;
