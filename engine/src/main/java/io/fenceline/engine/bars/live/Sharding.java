package io.fenceline.engine.bars.live;

import java.util.List;
import java.util.function.Consumer;

/**
 * How a {@link LiveFolder} divides its keys between threads. It never affects a result.
 *
 * @param runner runs independent tasks, and returns when all have ended
 */
public record Sharding(int shardCount, Consumer<List<Runnable>> runner) {
  /** One shard, on the calling thread. */
  public static final Sharding NONE = new Sharding(1, tasks -> tasks.forEach(Runnable::run));
}
