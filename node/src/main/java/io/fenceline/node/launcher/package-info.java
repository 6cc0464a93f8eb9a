/** Starts and stops the nodes' processes, with their JVM options. */
package io.fenceline.node.launcher;
