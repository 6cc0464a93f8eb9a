/** A node's main class, its logging and its checks before a role starts. */
package io.fenceline.node;
