package io.fenceline.ingest.kafka;

/** The topic's log does not continue from the source's position, so records may be lost. */
final class DiscontinuityException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String description;
  private final transient KafkaCheckpoint resumeCheckpoint;

  /** {@code resumeCheckpoint} is where the source continues if an administrator accepts this. */
  DiscontinuityException(String description, KafkaCheckpoint resumeCheckpoint) {
    super(description);
    this.description = description;
    this.resumeCheckpoint = resumeCheckpoint;
  }

  String getDescription() {
    return description;
  }

  KafkaCheckpoint getResumeCheckpoint() {
    return resumeCheckpoint;
  }
}
