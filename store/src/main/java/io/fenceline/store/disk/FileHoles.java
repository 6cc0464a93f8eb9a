package io.fenceline.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.fenceline.core.disk.PacedDisk;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Frees blocks inside a file with Linux's fallocate(2), which Java lacks. Thread-safe. */
final class FileHoles {
  private static final int O_WRONLY = 1;

  /** {@code FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE}. */
  private static final int PUNCH_MODE = 3;

  private FileHoles() {}

  /** Returns whether the file system of {@code directory} can punch holes. */
  static boolean isSupported(Path directory) {
    Path probe = directory.resolve(".probe");
    try (Closeable _ = () -> Files.deleteIfExists(probe)) {
      punchHole(Files.write(probe, new byte[0]), 0, PacedDisk.BLOCK_BYTE_COUNT);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Frees a range, which then reads as zeros. */
  static void punchHole(Path path, long offset, long byteCount) throws IOException {
    int status;
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) Functions.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
      status = (int) Functions.FALLOCATE.invokeExact(file, PUNCH_MODE, offset, byteCount);
      status |= (int) Functions.CLOSE.invokeExact(file);
    } catch (Throwable e) {
      throw new IOException("Cannot call fallocate", e);
    }
    if (status != 0) {
      throw new IOException(
          "Cannot free %d bytes at offset %d of %s".formatted(byteCount, offset, path));
    }
  }

  /** Its initialization fails on other operating systems. */
  private static final class Functions {
    static final MethodHandle OPEN =
        findFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle FALLOCATE =
        findFunction(
            "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    static final MethodHandle CLOSE =
        findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
  }
}
