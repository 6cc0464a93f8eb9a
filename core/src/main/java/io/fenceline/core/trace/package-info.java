/** Divides a thread's elapsed time into phases. */
package io.fenceline.core.trace;
