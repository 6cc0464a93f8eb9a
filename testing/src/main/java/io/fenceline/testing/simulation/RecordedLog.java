package io.fenceline.testing.simulation;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.raft.state.StateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One group's log from a simulation, with what the build that applied it made of it.
 *
 * @param commands each an encoded {@link LoggedCommand}
 * @param outcomes for each command, {@code OK} or the error code of its rejection
 * @param state the group's store after the last command
 */
public record RecordedLog(
    GroupId groupId,
    List<byte[]> commands,
    List<String> outcomes,
    List<KeyValueStore.Entry> state) {

  /** Writes the logs of seeds 0 to {@code arguments[1]} to the file {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    Files.write(
        Path.of(arguments[0]),
        Codec.encode(
            LongStream.rangeClosed(0, Long.parseLong(arguments[1]))
                .boxed()
                .flatMap(RecordedLog::recordSeed)
                .toList()));
  }

  /** Every second log ends with the start of a token epoch. */
  static Stream<RecordedLog> recordSeed(long seed) {
    return Simulation.listFinalGroups(seed).stream()
        .map(group -> {
          List<byte[]> commands = new ArrayList<>(group.encodeLog());
          if (seed % 2 == 1) {
            commands.add(new LoggedCommand<>(LogTime.ZERO, null).encode());
          }
          return replayCommands(group.getGroupId(), commands, SimulatedStores.POLICY);
        });
  }

  static RecordedLog replayCommands(GroupId groupId, List<byte[]> commands, ReceiptPolicy policy) {
    return groupId.equals(GroupId.CATALOG)
        ? applyCommands(
            groupId, commands, CatalogEntry.class, store -> new CatalogMachine(store, policy))
        : applyCommands(
            groupId, commands, GateEntry.class, store -> new GateMachine(groupId, store, policy));
  }

  private static <C> RecordedLog applyCommands(
      GroupId groupId,
      List<byte[]> commands,
      Class<C> commandType,
      Function<KeyValueStore, StateMachine<C>> machineFactory) {
    var store = new InMemoryKeyValueStore();
    var replica = new Replica<>(store, machineFactory, TimeSource.SYSTEM);
    List<String> outcomes = new ArrayList<>();
    for (byte[] command : commands) {
      try {
        replica.applyEntry(LoggedCommand.decode(ByteBuffer.wrap(command), commandType));
        outcomes.add("OK");
      } catch (FencelineException rejection) {
        outcomes.add(rejection.getErrorCode().name());
      }
    }
    replica.flushState();
    List<KeyValueStore.Entry> state = new ArrayList<>();
    store.scan(new byte[0], new byte[] {-1}, state::add);
    return new RecordedLog(groupId, commands, outcomes, state);
  }
}
