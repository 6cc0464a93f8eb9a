package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.raft.state.Key;

/** The tables of the catalog's store; see docs/formats/coordinator.md. */
final class CatalogKeys {
  static final Key CLOCK = Key.of(16);
  static final Key DATASETS = Key.of(17);
  static final Key SEGMENTS = Key.of(18);
  static final Key IMPORTED_FILES = Key.of(19);
  static final Key COMMIT_RESULTS = Key.of(20);
  static final Key SNAPSHOTS = Key.of(21);
  static final Key SNAPSHOTS_BY_AGE = Key.of(22);
  static final Key PRODUCERS = Key.of(23);
  static final Key OPEN_PRODUCERS = Key.of(24);
  static final Key APPEND_RESULTS = Key.of(25);
  static final Key REGISTRY = Key.of(26);
  static final Key NODES = Key.of(27);
  static final Key SPARSE_DATASETS = Key.of(50);
  static final Key LIVE_HOLDS = Key.of(51);
  static final Key HELD_GENERATIONS = Key.of(53);
  static final Key PREVIOUS_OWNERS = Key.of(54);

  static final Key STREAM_STOPS = Key.of(57);
  static final Key GENERATION_FILES = Key.of(40);
  static final Key REPEAT_RULES = Key.of(41);
  static final Key DATASET_ACCESS = Key.of(42);
  static final Key AUDIT_ENTRIES = Key.of(43);
  static final Key OPEN_AUDIT_ENTRIES = Key.of(44);
  static final Key LAST_REVERTS = Key.of(45);
  static final Key REVERT_RESULTS = Key.of(46);
  static final Key REQUEST_FENCES = Key.of(47);

  static final Key REVERTED_SETTINGS = Key.of(60);
  static final Key ENDED_HOLDS = Key.of(61);
  static final Key LAST_IMPORT_ROW_COUNTS = Key.of(62);
  static final Key DATASETS_WITH_RECORD_IDS = Key.of(63);
  static final Key RECENT_BATCH_COUNTS = Key.of(66);
  static final Key RECENT_BATCHES = Key.of(67);
  static final Key USED_ASSIGNED_IDS = Key.of(68);
  static final Key DATASETS_WITH_TRACKED_RECORD_IDS = Key.of(69);
  static final Key USER_TOKEN_EPOCHS = Key.of(75);
  static final Key ATTACHMENTS = Key.of(90);
  static final Key REVERT_TARGETS = Key.of(100);
  static final Key REVERT_VERSION = Key.of(101);
  static final Key HOLD_UPGRADE = Key.of(102);
  static final Key CLOSED_FEEDS = Key.of(103);
  static final Key MANIFEST_ROOTS = Key.of(110);
  static final Key MANIFEST_PAGES = Key.of(111);
  static final Key NEWEST_SEALS = Key.of(120);
  static final Key NEWEST_SEALS_COMPLETE = Key.of(121);

  private CatalogKeys() {}

  /** Refuses text that cannot be a key component. */
  static void checkName(String parameter, String value) {
    if (value.isEmpty()
        || value.length() > 512
        || value.chars().anyMatch(Character::isISOControl)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid %s '%.64s': expected 1 to 512 characters and no control character"
              .formatted(parameter, value));
    }
  }
}
