package io.fenceline.testing.faults.agent;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.testing.faults.agent.NodeConditions.Breakpoint;
import io.fenceline.testing.faults.agent.NodeConditions.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/** A Java agent that applies {@link NodeConditions} inside a test's node. Thread-safe. */
public final class FaultAgent {
  private static final String DATABASE_WRITE = "org.rocksdb.RocksDB.write";
  private static final String FREE_SPACE_CHECK = "io.fenceline.store.disk.BlobDisk.checkFreeSpace";
  private static final String CACHE_WRITE = "io.fenceline.core.segment.ScratchMemory.fillFile";
  private static final String IMPORT_WRITE = "io.fenceline.ingest.sort.ScratchSpace.writeBytes";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_WRITE_DELAY_MILLIS = 1_500;

  private static volatile NodeConditions conditions = NodeConditions.HEALTHY;
  private static volatile Path controlFile = Path.of("");

  private FaultAgent() {}

  /** {@code controlFileName} ends with the node's name. */
  public static void premain(String controlFileName, Instrumentation instrumentation) {
    controlFile = Path.of(controlFileName);
    readConditions();
    instrumentation.addTransformer(new HookTransformer(listMethodIds()));
    Thread.ofPlatform().name("fault-agent").daemon().start(FaultAgent::pollConditions);
  }

  static Path getDiskFaultMarker(Path nodeControlFile) {
    return nodeControlFile.resolveSibling(nodeControlFile.getFileName() + ".disk-fault");
  }

  /** Called by instrumented methods, whose callers expect these exceptions. */
  public static void enterMethod(String methodId) throws IOException, RocksDBException {
    Disk disk = conditions.disk();
    if (affectsMethod(disk, methodId)) {
      Files.writeString(getDiskFaultMarker(controlFile), methodId);
      injectDiskFault(disk, methodId);
    }
    while (conditions.delaysCommits() && methodId.equals(Step.WORKER_COMMIT.getMethodId())) {
      Futures.sleep(POLL_INTERVAL);
    }
    triggerBreakpoint(methodId, false);
  }

  public static void exitMethod(String methodId) throws IOException {
    triggerBreakpoint(methodId, true);
  }

  static Set<String> listMethodIds() {
    Set<String> methodIds =
        new HashSet<>(List.of(DATABASE_WRITE, FREE_SPACE_CHECK, CACHE_WRITE, IMPORT_WRITE));
    Stream.of(Step.values()).map(Step::getMethodId).forEach(methodIds::add);
    return methodIds;
  }

  static NodeConditions getConditions() {
    return conditions;
  }

  private static boolean affectsMethod(Disk disk, String methodId) {
    boolean isTemporaryFile = methodId.equals(CACHE_WRITE) || methodId.equals(IMPORT_WRITE);
    return switch (disk) {
      case HEALTHY -> false;
      case SLOW ->
          isTemporaryFile
              || methodId.equals(DATABASE_WRITE)
              || methodId.equals(Step.STORE_SYNC.getMethodId());
      case STALLED -> methodId.equals(Step.STORE_SYNC.getMethodId());
      case FULL ->
          isTemporaryFile || methodId.equals(DATABASE_WRITE) || methodId.equals(FREE_SPACE_CHECK);
      case FAILING ->
          (isTemporaryFile || methodId.equals(Step.STORE_WRITE.getMethodId()))
              && ThreadLocalRandom.current().nextBoolean();
    };
  }

  private static void injectDiskFault(Disk disk, String methodId)
      throws IOException, RocksDBException {
    String message = "Injected fault: disk=" + disk;
    if (disk == Disk.SLOW) {
      Futures.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_WRITE_DELAY_MILLIS)));
    } else if (disk == Disk.STALLED) {
      while (conditions.disk() == Disk.STALLED) {
        Futures.sleep(POLL_INTERVAL);
      }
    } else if (methodId.equals(DATABASE_WRITE)) {
      throw new RocksDBException(message);
    } else if (methodId.equals(FREE_SPACE_CHECK)) {
      throw new FencelineException(ErrorCode.DISK_FULL, message);
    } else {
      throw new IOException(message);
    }
  }

  private static void triggerBreakpoint(String methodId, boolean isAfter) throws IOException {
    Breakpoint breakpoint = conditions.breakpoint();
    if (breakpoint != null
        && breakpoint.isAfter() == isAfter
        && breakpoint.step().getMethodId().equals(methodId)
        && breakpoint.lockMarker(controlFile.getFileName().toString())) {
      if (breakpoint.halts()) {
        Runtime.getRuntime().halt(1);
      }
      new ProcessBuilder("sh", "-c", "kill -STOP " + ProcessHandle.current().pid())
          .start()
          .onExit()
          .join();
    }
  }

  private static void pollConditions() {
    while (true) {
      Futures.sleep(POLL_INTERVAL);
      readConditions();
    }
  }

  private static void readConditions() {
    try {
      conditions = Codec.decode(Files.readAllBytes(controlFile), NodeConditions.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
