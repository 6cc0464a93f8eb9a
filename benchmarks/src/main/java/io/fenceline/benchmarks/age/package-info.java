/** Measures a cluster that holds the data of a long time. */
package io.fenceline.benchmarks.age;
