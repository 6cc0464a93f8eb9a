/** Scalar copies of the vector kernels, for a JVM that lacks the optimizing compiler. */
package io.fenceline.flow.kernel.scalar;
