package io.fenceline.plugin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.LongBuffer;

/**
 * Limits a {@link PluginHost} to the system calls that a running JVM needs. Each other one fails
 * with ENOSYS, so it can open no socket and start no process or namespace.
 */
final class SeccompFilter {
  /** The x86-64 numbers, besides clone for a thread. */
  private static final int[] ALLOWED_CALLS = {
    0, 1, 3, 4, 5, 6, 8, 16, // read, write, close, stat, fstat, lstat, lseek, ioctl
    9, 10, 11, 12, 25, 27, 28, // mmap, mprotect, munmap, brk, mremap, mincore, madvise
    13, 14, 15, 131,
    219, // rt_sigaction, rt_sigprocmask, rt_sigreturn, sigaltstack, restart_syscall
    17, 21, 72, 79, 89, 257, // pread64, access, fcntl, getcwd, readlink, openat
    217, 262, 267, 332, 439, // getdents64, newfstatat, readlinkat, statx, faccessat2
    24, 35, 202, 230, 324, // sched_yield, nanosleep, futex, clock_nanosleep, membarrier
    96, 98, 100, 228, 229, // gettimeofday, getrusage, times, clock_gettime, clock_getres
    39, 63, 99, 102, 107, 186, // getpid, uname, sysinfo, getuid, geteuid, gettid
    204, 273, 309, 318, 334, // sched_getaffinity, set_robust_list, getcpu, getrandom, rseq
    60, 231, 234, // exit, exit_group, tgkill
  };

  private static final int LOAD = 0x20;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int JUMP_IF_SET = 0x45;
  private static final long ALLOW = encodeInstruction(0x06, 0, 0, 0x7FFF0000);
  private static final long DENY = encodeInstruction(0x06, 0, 0, 0x00050000 | 38);

  // The offsets in struct seccomp_data.
  private static final int NUMBER_OFFSET = 0;
  private static final int ARCHITECTURE_OFFSET = 4;
  private static final int FIRST_ARGUMENT_OFFSET = 16;

  private static final int AUDIT_ARCH_X86_64 = 0xC000003E;
  private static final int CLONE_CALL = 56;
  private static final int CLONE_THREAD = 0x10000;
  private static final long SECCOMP_CALL = 317;
  private static final long SET_MODE_FILTER = 1;
  private static final long FLAG_ALL_THREADS = 1;

  private SeccompFilter() {}

  /** Does nothing on other processors. It needs no_new_privs, which bubblewrap sets. */
  @SuppressWarnings("restricted")
  static void installFilter() {
    if (!System.getProperty("os.arch").equals("amd64")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    long[] program = createProgram();
    long result;
    try (Arena arena = Arena.ofConfined()) {
      // This is a struct sock_fprog.
      MemorySegment header =
          arena.allocateFrom(
              JAVA_LONG, program.length, arena.allocateFrom(JAVA_LONG, program).address());
      result =
          (long)
              syscall.invokeExact(
                  SECCOMP_CALL, SET_MODE_FILTER, FLAG_ALL_THREADS, header.address());
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call seccomp", e);
    }
    if (result != 0) {
      throw new IllegalStateException("seccomp returned " + result);
    }
  }

  private static long[] createProgram() {
    LongBuffer program = LongBuffer.allocate(2 * ALLOWED_CALLS.length + 9);
    program.put(encodeInstruction(LOAD, 0, 0, ARCHITECTURE_OFFSET));
    program.put(encodeInstruction(JUMP_IF_EQUAL, 1, 0, AUDIT_ARCH_X86_64)).put(DENY);
    program.put(encodeInstruction(LOAD, 0, 0, NUMBER_OFFSET));
    for (int number : ALLOWED_CALLS) {
      program.put(encodeInstruction(JUMP_IF_EQUAL, 0, 1, number)).put(ALLOW);
    }
    program.put(encodeInstruction(JUMP_IF_EQUAL, 0, 3, CLONE_CALL));
    program.put(encodeInstruction(LOAD, 0, 0, FIRST_ARGUMENT_OFFSET));
    program.put(encodeInstruction(JUMP_IF_SET, 0, 1, CLONE_THREAD)).put(ALLOW);
    return program.put(DENY).array();
  }

  /** Returns a little-endian struct sock_filter. */
  private static long encodeInstruction(int code, int trueOffset, int falseOffset, int operand) {
    return code | (long) trueOffset << 16 | (long) falseOffset << 24 | (long) operand << 32;
  }
}
