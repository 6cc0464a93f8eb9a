package io.fenceline.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Binds a data directory to the settings that its receipts depend on. With others, a coordinator
 * would reject the commits in its own log, and a store would accept another cluster's verdicts.
 */
record ClusterFingerprint(ClusterSecret secret, int copyCount) {
  static final String FILE_NAME = "cluster_fingerprint";

  /** Refuses a directory with another fingerprint. A missing or corrupt one is written again. */
  void bindDirectory(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    String expected = (secret.signMessage("fingerprint\n" + copyCount) + "\n").repeat(2);
    String actual = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    if (!actual.matches("(\\p{XDigit}{64}\n)\\1")) {
      DurableFiles.writeAtomically(file, expected.getBytes(ISO_8859_1));
    } else if (!actual.equals(expected)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "%s records another cluster.secret or copy_count. Restore those; delete the file only if the data was written with the current ones"
              .formatted(file));
    }
  }
}
