/** Reads Kafka topics into feeds exactly once. */
package io.fenceline.ingest.kafka;
