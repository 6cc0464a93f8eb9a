/** The brute-force evaluator against which the engine is tested. */
package io.fenceline.reference;
