package io.fenceline.flow.operator;

/** The service that the module {@code plugin} provides to the checker. */
public interface PluginVerifier {
  /** Verifies {@code jar} against the allowlist of {@code version}, and runs none of it. */
  Plugin verifyJar(byte[] jar, LanguageVersion version);
}
