package io.fenceline.plugin;

import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Plugin;
import io.fenceline.flow.operator.PluginVerifier;

/**
 * Lets the checker load a {@link PluginJar} or {@link PythonPlugin} without depending on this
 * module.
 */
public final class JarVerifier implements PluginVerifier {
  @Override
  public Plugin verifyJar(byte[] jar, LanguageVersion version) {
    return PythonPlugin.isPinned(jar) ? new PythonPlugin(jar) : PluginJar.verifyJar(jar, version);
  }
}
