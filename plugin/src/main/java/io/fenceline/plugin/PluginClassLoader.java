package io.fenceline.plugin;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Loads one jar's classes. It looks in the jar first: the verifier treats every name in the jar as
 * verified code, so such a name must never resolve to a class of the JDK.
 */
final class PluginClassLoader extends ClassLoader {
  static final String NAME = "plugin";

  private final Map<String, byte[]> classes = new TreeMap<>();

  PluginClassLoader() {
    super(NAME, getSystemClassLoader());
  }

  /** Initializes in name order, so that constants do not depend on which operator runs first. */
  void initializeClasses(DataInputStream input) throws IOException, ClassNotFoundException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      classes.put(input.readUTF().replace('/', '.'), CallBatch.readBytes(input));
    }
    for (String name : classes.keySet()) {
      Class.forName(name, true, this);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] bytes = classes.get(name);
    if (bytes == null) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : defineClass(name, bytes, 0, bytes.length);
  }
}
