package io.fenceline.store.tier;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The keys with which a store signs its requests to the bucket. They never leave its process. */
public record BucketCredentials(
    String accessKeyId, String secretKey, @Nullable String sessionToken) {
  private static final String ACCESS_KEY_NAME = "AWS_ACCESS_KEY_ID";
  private static final String SECRET_KEY_NAME = "AWS_SECRET_ACCESS_KEY";
  private static final String SESSION_TOKEN_NAME = "AWS_SESSION_TOKEN";

  public static final List<String> VARIABLE_NAMES =
      List.of(ACCESS_KEY_NAME, SECRET_KEY_NAME, SESSION_TOKEN_NAME);

  /** Reads the credentials file if the settings name one, and otherwise the environment. */
  public static BucketCredentials read(TierSettings settings) {
    String file = settings.credentialsFile();
    if (file == null) {
      return readVariables(System::getenv, "the environment");
    }
    CredentialsFile profile = CredentialsFile.readProfile(file);
    return readVariables(profile.variables()::get, profile.source());
  }

  @Override
  public String toString() {
    return "BucketCredentials[redacted]";
  }

  private static BucketCredentials readVariables(
      Function<String, @Nullable String> variables, String source) {
    List<String> values =
        VARIABLE_NAMES.stream()
            .map(name -> requireNonNullElse(variables.apply(name), "").strip())
            .toList();
    if (values.get(0).isEmpty() || values.get(1).isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The object store needs credentials: set %s and %s in %s"
              .formatted(ACCESS_KEY_NAME, SECRET_KEY_NAME, source));
    }
    return new BucketCredentials(
        values.get(0), values.get(1), values.get(2).isEmpty() ? null : values.get(2));
  }
}
