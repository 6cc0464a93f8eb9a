package io.fenceline.core.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** The system calls that Java lacks. Other operating systems do without. Thread-safe. */
public final class LinuxCalls {
  public static final int HUGE_PAGE_BYTE_COUNT = 2 << 20;

  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final int O_WRONLY = 1;
  private static final int MFD_CLOEXEC = 1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  /** {@code FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE}. */
  private static final int PUNCH_MODE = 3;

  private LinuxCalls() {}

  /** Returns whether the file system of {@code directory} supports {@link #punchHole}. */
  public static boolean canPunchHoles(Path directory) {
    if (!IS_LINUX) {
      return false;
    }
    Path probe = directory.resolve(".probe");
    try (Closeable _ = () -> Files.deleteIfExists(probe)) {
      punchHole(Files.write(probe, new byte[0]), 0, PacedDisk.BLOCK_BYTE_COUNT);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Frees a range of a file, which then reads as zeros. */
  public static void punchHole(Path path, long offset, long byteCount) throws IOException {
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

  /** Returns the descriptor of a new, empty file in memory, which child processes do not get. */
  public static int createMemoryFile(String name) throws IOException {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle create =
          Functions.findFunction(
              "memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
      descriptor = (int) create.invokeExact(arena.allocateFrom(name), MFD_CLOEXEC);
    } catch (Throwable e) {
      throw new IOException("Cannot call memfd_create", e);
    }
    if (descriptor < 0) {
      throw new IOException("Cannot create the memory file " + name);
    }
    return descriptor;
  }

  /** Returns aligned memory, which is physically contiguous if the kernel grants a huge page. */
  public static MemorySegment allocateHugePage() {
    MemorySegment page = Arena.ofAuto().allocate(HUGE_PAGE_BYTE_COUNT, HUGE_PAGE_BYTE_COUNT);
    try {
      if (IS_LINUX
          && (int) Functions.MADVISE.invokeExact(page, page.byteSize(), MADV_HUGEPAGE) == 0) {
        // The arena's zeroing has mapped small pages.
        int _ = (int) Functions.MADVISE.invokeExact(page, page.byteSize(), MADV_DONTNEED);
      }
      return page;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }

  /** Maps a huge page's worth of writable memory from {@code start}. It changes no content. */
  public static boolean populateHugePage(MemorySegment start) {
    try {
      long byteCount = HUGE_PAGE_BYTE_COUNT;
      return IS_LINUX
          && (int) Functions.MADVISE.invokeExact(start, byteCount, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }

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
    static final MethodHandle MADVISE =
        findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
  }
}
