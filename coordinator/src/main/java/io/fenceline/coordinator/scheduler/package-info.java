/** Cuts runs into tasks and places them on workers. None of its state is replicated. */
package io.fenceline.coordinator.scheduler;
