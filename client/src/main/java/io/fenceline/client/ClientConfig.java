package io.fenceline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The content of {@code client.json}: where a cluster is and how to authenticate to it.
 *
 * @param gateways base URLs, such as {@code https://gateway-1.example.com:8443}
 * @param token the bearer token, a secret
 * @param caCertificate the PEM certificate of the authority that signed the gateways' certificates;
 *     null trusts the JVM's default authorities
 */
public record ClientConfig(
    int formatVersion, List<String> gateways, String token, @Nullable String caCertificate) {
  public static final String FILE_NAME = "client.json";
  private static final int FORMAT_VERSION = 1;

  public ClientConfig {
    if (formatVersion != FORMAT_VERSION) {
      throw createError("format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
    }
    if (gateways == null || gateways.isEmpty() || token == null) {
      throw createError("gateways and token are required");
    }
    if (token.isEmpty()
        || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
      throw createError("token must consist of printable ASCII characters");
    }
    for (String gateway : gateways) {
      if (gateway == null || !(gateway.startsWith("http://") || gateway.startsWith("https://"))) {
        throw createError("gateway '%s' must start with http:// or https://".formatted(gateway));
      }
    }
    gateways =
        gateways.stream()
            .map(url -> url.endsWith("/") ? url.substring(0, url.length() - 1) : url)
            .distinct()
            .toList();
  }

  public static ClientConfig of(
      List<String> gateways, String token, @Nullable String caCertificate) {
    return new ClientConfig(FORMAT_VERSION, gateways, token, caCertificate);
  }

  /** Returns the local cluster's default directory, {@code ~/.fenceline/cluster}. */
  public static Path getDefaultClusterDirectory() {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return Path.of(home, ".fenceline", "cluster");
  }

  /** Reads the file that {@code FENCELINE_CONFIG} names, by default the local cluster's. */
  public static ClientConfig readDefault() {
    String file = System.getenv().getOrDefault("FENCELINE_CONFIG", "");
    return read(file.isEmpty() ? getDefaultClusterDirectory().resolve(FILE_NAME) : Path.of(file));
  }

  public static ClientConfig read(Path file) {
    try {
      return Codec.fromJson(Files.readString(file), ClientConfig.class);
    } catch (NoSuchFileException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          ("No cluster configuration at %s. Start a local cluster with 'fenceline cluster up', or"
                  + " name a client.json with --config or FENCELINE_CONFIG")
              .formatted(file),
          e);
    } catch (IOException e) {
      throw createError("cannot read %s: %s".formatted(file, e));
    } catch (JacksonException e) {
      // The parser's own message can quote the token.
      throw e.getCause() instanceof FencelineException cause
          ? new FencelineException(cause.getErrorCode(), file + ": " + cause.getMessage())
          : createError(file + " is not a JSON object with gateways and token");
    }
  }

  /** Writes a file that only its owner can read. */
  public void write(Path file) throws IOException {
    String json = Codec.getJsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
    DurableFiles.writeAtomically(file, (json + "\n").getBytes(UTF_8));
  }

  public ClientConfig withToken(String newToken) {
    return of(gateways, newToken, caCertificate);
  }

  @Override
  public String toString() {
    return "ClientConfig[gateways=" + gateways + "]";
  }

  private static FencelineException createError(String reason) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT, "Invalid client configuration: " + reason);
  }
}
