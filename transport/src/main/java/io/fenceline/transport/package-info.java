/** Connections and requests between nodes, with their TLS and health. */
package io.fenceline.transport;
