package io.fenceline.store.tier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketCredentialsTest {
  private static final String KEYS = "aws_access_key_id = user\naws_secret_access_key = private\n";
  private static final String OTHER_KEYS =
      "aws_access_key_id = other\naws_secret_access_key = private-2\naws_session_token = token\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        KEYS,
        KEYS + KEYS,
        "[default]\n" + KEYS + "[second]\n" + OTHER_KEYS,
        "[first]\n" + OTHER_KEYS + "[ default ] # ours\n" + KEYS + "[last]\n" + OTHER_KEYS,
        "[profile default]\n" + KEYS + "s3 =\n  use_dualstack = no\n[profile b]\n" + OTHER_KEYS,
        KEYS + "[second]\n" + OTHER_KEYS,
        "region = eu\n[only]\n" + KEYS,
        "[default]\n" + KEYS + "[second]\n" + OTHER_KEYS + KEYS,
        KEYS + "# aws_session_token = old\n; aws_session_token = old\naws_session_token =\n",
        "\uFEFFAWS_ACCESS_KEY_ID=user\r\nAWS_SECRET_ACCESS_KEY=private\r\n",
        "set -a\nexport AWS_ACCESS_KEY_ID=\"user\"\nexport AWS_SECRET_ACCESS_KEY='private' # new",
        "AWS_ACCESS_KEY_ID: user ; ours\nAWS_SECRET_ACCESS_KEY=private # new\n"
      })
  void readsOnlyTheDefaultOrSoleProfile(String text) throws IOException {
    assertThat(readCredentials(text)).isEqualTo(new BucketCredentials("user", "private", null));
  }

  @Test
  void keepsSpecialCharactersOfValues() throws IOException {
    assertThat(
            readCredentials(
                "AWS_ACCESS_KEY_ID=\"a #b\"\nAWS_SECRET_ACCESS_KEY=c\\té#;:'\nAWS_SESSION_TOKEN=d=="))
        .isEqualTo(new BucketCredentials("a #b", "c\\té#;:'", "d=="));
  }

  @Test
  void refusesAmbiguousFileWithoutQuotingItsValues() {
    assertRefused("[a]\n" + KEYS + "[b]\n" + OTHER_KEYS, "profiles [a, b], but no [default]");
    assertRefused(KEYS + "AWS_ACCESS_KEY_ID=private-3", "line 3 sets AWS_ACCESS_KEY_ID again");
    assertRefused("[default]\n" + KEYS + "[second\n" + OTHER_KEYS, "line 4 is no valid [profile]");
    assertRefused("[default]\nregion = eu\n[second]\n" + KEYS, "profile [default] of");
    assertRefused(KEYS + "AWS_SESSION_TOKEN private", "line 3 is not AWS_SESSION_TOKEN=VALUE");
  }

  @Test
  void namesAnotherEncoding() throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), KEYS, StandardCharsets.UTF_16);

    assertThatThrownBy(() -> readCredentials(file)).hasMessageContaining("is not UTF-8");
  }

  private void assertRefused(String text, String expectedMessage) {
    assertThatThrownBy(() -> readCredentials(text))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("private");
  }

  private BucketCredentials readCredentials(String text) throws IOException {
    return readCredentials(Files.writeString(directory.resolve("keys"), text));
  }

  private static BucketCredentials readCredentials(Path file) {
    return BucketCredentials.read(
        new TierSettings(1, "s3://bucket", null, "us-east-1", file.toString(), 1, 50, null, false));
  }
}
