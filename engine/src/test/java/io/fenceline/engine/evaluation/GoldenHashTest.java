package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.kernel.scalar.ScalarKernels;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.conformance.Conformance;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pins the flow ids and window hashes of the conformance cases. A change of any window hash needs a
 * new version of the operator, because clusters hold results under the old flow ids.
 */
class GoldenHashTest {
  private static final Path EXPECTED_FILE = Conformance.DIRECTORY.resolve("golden-hashes.txt");

  /**
   * Prints each case's name, flow id and the hash of its window hashes, and the same in language
   * versions 5 and 4 if they have another id than their successor.
   */
  public static void main(String[] arguments) {
    ScalarKernels.installUnlessOptimized();
    TestCatalog catalog = Conformance.loadCatalog();
    for (String caseName : Conformance.CASES) {
      CompiledFlow flow =
          FlowCompiler.compile(
              FlowSource.load(Conformance.getFlowFile(caseName)), Map.of(), catalog);
      printHashes(caseName, flow.plan(), catalog);
      FlowDefinition current = flow.definition();
      ContentHash laterId = flow.plan().getFlowId();
      for (int version : List.of(5, 4)) {
        Plan stored =
            FlowCompiler.compile(
                new FlowDefinition(
                    version,
                    current.source(),
                    Map.of(),
                    current.datasets(),
                    current.calendars(),
                    Map.of(),
                    Map.of()));
        if (!stored.getFlowId().equals(laterId)) {
          printHashes(caseName + "@" + version, stored, catalog);
        }
        laterId = stored.getFlowId();
      }
    }
  }

  private static void printHashes(String label, Plan plan, TestCatalog catalog) {
    List<ContentHash> hashes =
        Driver.BATCH.computeHashes(
            plan, catalog, Conformance.findWindows(plan), new SplittableRandom(1));
    System.out.println(label + " " + plan.getFlowId() + " " + ContentHash.of(hashes.toString()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xint",
        "-XX:TieredStopAtLevel=1",
        "-XX:-TieredCompilation -Xbatch -XX:CompileThreshold=1000",
        "-XX:-TieredCompilation -Xbatch -XX:CompileThreshold=1000 -XX:UseAVX=0 -XX:-UseFMA",
        "-Duser.language=tr -Duser.country=TR -Duser.timezone=Pacific/Chatham -Dfile.encoding=ISO-8859-9"
      })
  void hashesDoNotDependOnTheJvm(String options, @TempDir Path directory) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--add-modules=jdk.incubator.vector",
                "-XX:+IgnoreUnrecognizedVMOptions"));
    command.addAll(List.of(options.split(" ")));
    command.addAll(
        List.of(
            "-Dfenceline.root=" + System.getProperty("fenceline.root"),
            "-cp",
            System.getProperty("java.class.path"),
            GoldenHashTest.class.getName()));
    Path output = directory.resolve("output.txt");

    new ProcessBuilder(command)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .redirectOutput(output.toFile())
        .start()
        .waitFor();

    assertThat(Files.readString(output)).isEqualTo(Files.readString(EXPECTED_FILE));
  }
}
