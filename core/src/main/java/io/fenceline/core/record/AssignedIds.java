package io.fenceline.core.record;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;

/**
 * The range that is reserved for the record ids that the cluster assigns. They have 15 digits, so a
 * float64 and its shortest common text form hold them exactly.
 */
public final class AssignedIds {
  /** An import gives the record at index n of its key and event time the id {@code START + n}. */
  public static final long START = 900_000_100_000_000L;

  /** The ids from here on stand for no index: those of feeds, and those beside a user's ids. */
  public static final long SEQUENCE_START = START + 1_000_000_000;

  /** Exclusive. */
  private static final long END = 910_000_000_000_000L;

  private AssignedIds() {}

  public static boolean isReserved(long recordId) {
    return recordId >= START && recordId < END;
  }

  /** Tells whether {@code recordId} can be a record's index, which was its id before 0.5.0. */
  public static boolean canBeIndex(long recordId) {
    return recordId >= 0 && recordId < SEQUENCE_START - START;
  }

  /** Tells whether {@code recordId} is one of the two starts in 6 significant digits. */
  public static boolean isRoundedStart(long recordId) {
    return recordId == 900_000_000_000_000L || recordId == 900_001_000_000_000L;
  }

  /** Returns {@code recordId}, or refuses it if the range is exhausted. */
  public static long requireReserved(long recordId) {
    if (!isReserved(recordId)) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The dataset's record ids have reached the end of the reserved range, %d, so none can be assigned. Name a --record-id column"
              .formatted(END - 1));
    }
    return recordId;
  }

  /** Describes a row whose new id {@code index} is also the index of a stored record. */
  public static String describeAmbiguousIndex(long index) {
    return ("has the record id %1$d, which can mean a new record, or the one that an import without ids"
            + " stored as %2$d. To revise that record, use the id %2$d, or add a Kafka source again with"
            + " --repeats revisions. To add a new one, use another id,"
            + " or import it with --overlap keep")
        .formatted(index, START + index);
  }

  /** Describes a row whose {@code recordId} is that of a record which 0.4.0 can have numbered. */
  public static String describeLegacyId(long recordId) {
    return ("has the record id %d, which a release before 0.5.0 may have assigned to a row without one."
            + " Pass --repeats revisions to revise that record, or use another id to add a new one")
        .formatted(recordId);
  }
}
