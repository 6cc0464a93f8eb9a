package io.fenceline.ingest.table;

import tools.jackson.databind.node.ObjectNode;

/** One row of a source that delivers its rows separately, such as a Kafka topic. */
public sealed interface Message {
  /** The text of one JSON object, whose values have no declared types. */
  record Json(byte[] text) implements Message {}

  /** Fields whose nodes have the types that the writer's schema declares. */
  record Typed(ObjectNode fields) implements Message {}
}
