/** Kafka sinks, which write published windows to topics exactly once. */
package io.fenceline.gateway.sinks;
