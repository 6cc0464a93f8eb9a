package io.fenceline.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Creates and reads token files. */
public final class Tokens {
  private static final int MIN_TOKEN_LENGTH = 32;

  private Tokens() {}

  /** Returns the token in {@code file}, after writing a new one privately if the file is absent. */
  public static String readOrCreateTokenFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      writeNewToken(file);
    }
    return readTokenFile(file);
  }

  public static void writeNewToken(Path file) throws IOException {
    DurableFiles.writeAtomically(file, (ClusterSecret.generateText() + "\n").getBytes(UTF_8));
  }

  public static String readTokenFile(Path file) {
    String token;
    try {
      token = Files.readString(file).strip();
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read token file %s: %s".formatted(file, e), e);
    }
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The token in %s has %d characters; at least %d are required"
              .formatted(file, token.length(), MIN_TOKEN_LENGTH));
    }
    return token;
  }
}
