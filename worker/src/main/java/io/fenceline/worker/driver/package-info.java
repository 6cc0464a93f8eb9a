/** Drives a task through its windows, in each mode. */
package io.fenceline.worker.driver;
