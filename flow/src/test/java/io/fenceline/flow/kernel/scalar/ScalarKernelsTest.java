package io.fenceline.flow.kernel.scalar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScalarKernelsTest {
  @Test
  void listsEachKernelThatCallsTheVectorApi() throws Exception {
    Path root =
        Path.of(ScalarKernels.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<Path> listedFiles = new ArrayList<>();
    ScalarKernels.CLASS_NAMES.forEach((neighbor, names) ->
        names.forEach(name ->
            listedFiles.add(
                root.resolve(neighbor.getPackageName().replace('.', '/'), name + ".class"))));

    try (Stream<Path> files = Files.walk(root.resolve("io/fenceline/flow/kernel"))) {
      assertThat(files.filter(ScalarKernelsTest::callsVectorApi))
          .isNotEmpty()
          .isSubsetOf(listedFiles);
    }
  }

  private static boolean callsVectorApi(Path file) {
    try {
      return Files.isRegularFile(file)
          && !file.getParent().endsWith("scalar")
          && Files.readString(file, ISO_8859_1).contains("jdk/incubator/vector/");
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
