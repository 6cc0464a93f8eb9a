/** Reads and runs the conformance cases. */
package io.fenceline.reference.conformance;
