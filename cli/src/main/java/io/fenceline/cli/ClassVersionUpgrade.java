package io.fenceline.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A build step that rewrites a jar's classes in the Java 8 class file format. picocli is compiled
 * for Java 5, and the JVM's ahead-of-time cache excludes classes without stack maps. See
 * journal/cli-startup.md.
 */
final class ClassVersionUpgrade {
  private ClassVersionUpgrade() {}

  /** Rewrites the jar {@code arguments[0]}, which must also be on the class path. */
  static void main(String[] arguments) throws IOException {
    ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    ClassTransform upgrade =
        ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
            .andThen(
                ClassTransform.endHandler(
                    builder -> builder.withVersion(ClassFile.JAVA_8_VERSION, 0)));
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      for (Path entry : entries.toList()) {
        if (entry.toString().endsWith(".class") && !entry.startsWith("/META-INF")) {
          Files.write(entry, classFile.transformClass(classFile.parse(entry), upgrade));
        }
      }
    }
  }
}
