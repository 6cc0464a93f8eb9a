/** The commands that create, start, stop, restore and recover a cluster on this host. */
package io.fenceline.node.command;
