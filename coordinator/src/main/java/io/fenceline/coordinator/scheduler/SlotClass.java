package io.fenceline.coordinator.scheduler;

/**
 * A worker has its number of slots once for each class, so short tasks never wait for long ones.
 * The threads of long tasks get the CPU time that the others leave.
 */
enum SlotClass {
  SHORT,
  LONG
}
