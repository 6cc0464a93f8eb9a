/** A cluster's directory and topology, and the sizes of its nodes. */
package io.fenceline.node.config;
