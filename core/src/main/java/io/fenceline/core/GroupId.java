package io.fenceline.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;

/** A Raft group. Index 0 is the catalog, and index {@code n + 1} is gate shard {@code n}. */
public record GroupId(@JsonValue int index) {
  public static final GroupId CATALOG = new GroupId(0);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public GroupId {}

  public static GroupId ofGateShard(int shardIndex) {
    return new GroupId(shardIndex + 1);
  }

  /** Returns the catalog, and then the gate shards. */
  public static List<GroupId> listGroupIds(int gateShardCount) {
    return IntStream.rangeClosed(0, gateShardCount).mapToObj(GroupId::new).toList();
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
