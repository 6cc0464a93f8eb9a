package io.fenceline.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A running {@code sandbox.py}, which bubblewrap confines to new namespaces with a read-only Python
 * environment and the C library as their only files.
 *
 * @param environmentId the hash of the packages' builds and of the C library's release
 */
record PythonSandbox(Process process, ContentHash environmentId) {
  static final String ENVIRONMENT_VARIABLE = "FENCELINE_PYTHON_ENVIRONMENT";
  static final Duration CPU_LIMIT = Duration.ofSeconds(30);

  private static final long START_TIMEOUT_SECONDS = 120;
  private static final int MAX_ERROR_BYTES = 2_000;
  private static final List<Path> LIBRARY_DIRECTORIES =
      List.of(Path.of("/lib/x86_64-linux-gnu"), Path.of("/lib64"), Path.of("/usr/lib"));
  private static final List<String> LIBRARIES =
      List.of(
          "ld-linux-x86-64.so.2",
          "libc.so.6",
          "libm.so.6",
          "libdl.so.2",
          "libpthread.so.0",
          "libresolv.so.2",
          "librt.so.1",
          "libutil.so.1");

  /** These make the numeric libraries take the same code paths on each processor with AVX2. */
  private static final Map<String, String> VARIABLES =
      Map.ofEntries(
          Map.entry("NPY_DISABLE_CPU_FEATURES", "X86_V4 AVX512_ICL AVX512_SPR"),
          Map.entry("OPENBLAS_CORETYPE", "Haswell"),
          Map.entry("OPENBLAS_NUM_THREADS", "1"),
          Map.entry("OMP_NUM_THREADS", "1"),
          Map.entry("ARROW_USER_SIMD_LEVEL", "AVX2"),
          Map.entry("ARROW_DEFAULT_MEMORY_POOL", "system"),
          Map.entry("JE_ARROW_MALLOC_CONF", "background_thread:false"),
          Map.entry("MALLOC_ARENA_MAX", "1"),
          // A call then reuses freed arrays, instead of faulting new pages in.
          Map.entry("MALLOC_MMAP_THRESHOLD_", Integer.toString(32 << 20)),
          Map.entry("MALLOC_TRIM_THRESHOLD_", Integer.toString(256 << 20)),
          Map.entry("PYTHONHASHSEED", "0"),
          Map.entry("PYTHONUTF8", "1"),
          Map.entry("PYTHONTZPATH", "/env/share/zoneinfo"),
          Map.entry("TZ", "UTC"),
          Map.entry("HOME", "/"),
          Map.entry("LD_LIBRARY_PATH", "/lib64:/env/lib"));

  /** A failure that a retry does not remove. Its message is for the user. */
  static final class SetupException extends IOException {
    private static final long serialVersionUID = 1;

    SetupException(String message) {
      super(message);
    }
  }

  /**
   * Starts a sandbox that gives each call {@code cpuLimit}.
   *
   * @throws SetupException if this node cannot confine Python
   */
  static PythonSandbox startSandbox(Duration cpuLimit) throws IOException {
    Process process = launchProcess(createBuilder(cpuLimit));
    var timeout =
        CompletableFuture.runAsync(
            process::destroyForcibly,
            CompletableFuture.delayedExecutor(START_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    try {
      byte[] environmentId = process.getInputStream().readNBytes(ContentHash.BYTE_COUNT);
      if (environmentId.length == ContentHash.BYTE_COUNT) {
        process.descendants().forEach(PythonSandbox::preferForOutOfMemoryKill);
        return new PythonSandbox(process, ContentHash.fromBytes(environmentId));
      }
      String errors = new String(process.getErrorStream().readNBytes(MAX_ERROR_BYTES), UTF_8);
      process.destroyForcibly();
      throw errors.isBlank()
          ? new IOException("the Python sandbox was ended while it started")
          : new SetupException("the Python sandbox does not start on this node: " + errors.strip());
    } finally {
      timeout.cancel(false);
    }
  }

  /**
   * A call inherits this. Its task is retried if the kernel kills it, which costs less than a node.
   */
  private static void preferForOutOfMemoryKill(ProcessHandle process) {
    try {
      Files.writeString(Path.of("/proc", Long.toString(process.pid()), "oom_score_adj"), "1000");
    } catch (IOException _) {
      // The process has ended, or the file is read-only.
    }
  }

  private static Process launchProcess(ProcessBuilder builder) throws SetupException {
    try {
      return Bubblewrap.launchProcess(builder);
    } catch (IOException e) {
      throw new SetupException(
          "Python needs bubblewrap (bwrap) on each gateway and worker: " + e.getMessage());
    }
  }

  private static ProcessBuilder createBuilder(Duration cpuLimit) throws IOException {
    String directory = System.getenv().getOrDefault(ENVIRONMENT_VARIABLE, "");
    if (directory.isEmpty() || !Files.isDirectory(Path.of(directory, "conda-meta"))) {
      throw new SetupException(
          "Python needs a conda environment with NumPy and PyArrow on each gateway and worker, but %s is '%s'"
              .formatted(ENVIRONMENT_VARIABLE, directory));
    }
    Path libraryDirectory =
        LIBRARY_DIRECTORIES.stream()
            .filter(each ->
                Files.exists(each.resolve(LIBRARIES.getFirst()))
                    && Files.exists(each.resolve("libc.so.6")))
            .findFirst()
            .orElseThrow(
                () -> new SetupException("Python is confined only on Linux with glibc on x86-64"));
    var sandbox = new Bubblewrap();
    sandbox.bindReadOnly(Path.of(directory), "/env");
    for (String library : LIBRARIES) {
      sandbox.bindReadOnlyIfPresent(libraryDirectory.resolve(library), "/lib64/" + library);
    }
    sandbox.setVariables(VARIABLES);
    try (InputStream script =
        requireNonNull(PythonSandbox.class.getResourceAsStream("sandbox.py"))) {
      String source = new String(script.readAllBytes(), UTF_8);
      return sandbox.createBuilder(
          Bubblewrap.findExecutable(),
          List.of(
              "/env/bin/python3", "-s", "-B", "-c", source, Long.toString(cpuLimit.toSeconds())));
    }
  }
}
