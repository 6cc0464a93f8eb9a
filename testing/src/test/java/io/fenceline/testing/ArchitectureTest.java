package io.fenceline.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.fenceline.core.TimeSource;
import io.fenceline.core.memory.HeapAccount;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.fenceline");

  @ParameterizedTest
  @CsvSource({
    "core, core",
    "spi, spi",
    "flow, flow core",
    "plugin, plugin flow spi core",
    "reference, reference flow core",
    "engine, engine flow core",
    "transport, transport core",
    "protocol, protocol transport core",
    "cluster, cluster protocol transport core",
    "raft, raft cluster protocol transport core",
    "coordinator, coordinator raft cluster protocol transport core",
    "store, store cluster protocol transport core",
    "worker, worker engine flow cluster protocol transport core",
    "client, client core",
    "ingest, ingest client cluster protocol transport core",
    "gateway, gateway ingest client engine plugin flow cluster protocol transport core",
    "node, node coordinator raft store worker gateway client cluster protocol transport core",
    "market, market client core",
    "cli, cli node ingest market flow client core"
  })
  void moduleDependsOnlyOnAllowedModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(module))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.fenceline..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(toPackages(allowedModules))))
        .check(CLASSES);
  }

  /** A node without a bucket must not pay for loading it. */
  @Test
  void onlyBucketUsesTheS3Client() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.fenceline.testing..")
        .and()
        .doNotHaveFullyQualifiedName("io.fenceline.store.tier.Bucket")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("software.amazon..")
        .check(CLASSES);
  }

  /** A new share of the heap belongs in {@code MemoryUse}. */
  @Test
  void onlyTheHeapAccountReadsTheHeapSize() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(HeapAccount.class)
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES);
  }

  @Test
  void engineUsesNoSocketsThreadsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("engine"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.net..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, TimeSource.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "log1p", "exp", "expm1", "tanh"})
  void kernelsUseNoPlatformDependentMath(String methodName) {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages("engine flow.operator flow.kernel flow.model flow.portfolio"))
        .should()
        .callMethod(Math.class, methodName, double.class)
        .orShould()
        .callMethod(Math.class, "pow", double.class, double.class)
        .check(CLASSES);
  }

  private static String[] toPackages(String modules) {
    return Arrays.stream(modules.split(" ", -1))
        .map(module -> "io.fenceline." + module + "..")
        .toArray(String[]::new);
  }
}
