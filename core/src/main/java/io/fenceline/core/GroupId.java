package io.fenceline.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A Raft group. Index 0 is the catalog, and index {@code n + 1} is gate shard {@code n}. */
public record GroupId(@JsonValue int index) {
  public static final GroupId CATALOG = new GroupId(0);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public GroupId {}

  public static GroupId ofGateShard(int shardIndex) {
    return new GroupId(shardIndex + 1);
  }

  public boolean isCatalog() {
    return index == 0;
  }

  /** Returns the shard index of a gate group. */
  public int getShardIndex() {
    return index - 1;
  }

  @Override
  public String toString() {
    return isCatalog() ? "catalog" : "gate-" + getShardIndex();
  }
}
