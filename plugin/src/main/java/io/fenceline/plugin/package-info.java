/** Verifies users' jars, and runs their operators in child processes. */
package io.fenceline.plugin;
