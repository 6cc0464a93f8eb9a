package io.fenceline.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.protocol.blob.BlobCommit;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.transport.codec.TypeTag;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored records are positional, so only an appended component keeps their data readable. */
class StoredLayoutTest {
  private static final Path LAYOUT_FILE = Path.of("../docs/formats/coordinator-records.txt");

  @Test
  void everyStoredRecordStartsWithItsSpecifiedComponents()
      throws IOException, ClassNotFoundException {
    List<String> lines = Files.readAllLines(LAYOUT_FILE);
    assertThat(lines).isNotEmpty();

    for (String line : lines) {
      String[] fields = line.split(": ", 2);
      RecordComponent[] components =
          Class.forName("io.fenceline." + fields[0]).getRecordComponents();

      assertThat(Stream.of(components).map(StoredLayoutTest::describeComponent).toList())
          .as(fields[0])
          .startsWith(fields[1].split("; ", -1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {CatalogEntry.class, CatalogCommand.class, GateEntry.class, GateCommand.class})
  void everyCommandHasTagAndDeclaresItsBlobs(Class<?> family) {
    for (Class<?> command : family.getPermittedSubclasses()) {
      assertThat(command).hasAnnotation(TypeTag.class);
      if (hasStagedBlob(command) && command != GateEntry.VerifiedCommit.class) {
        assertThat(command).isAssignableTo(BlobCommit.class);
      }
    }
  }

  private static boolean hasStagedBlob(Type type) {
    return switch (type) {
      case ParameterizedType generic ->
          Stream.of(generic.getActualTypeArguments()).anyMatch(StoredLayoutTest::hasStagedBlob);
      case Class<?> recordType when recordType.isRecord() ->
          recordType == StagedBlob.class
              || Stream.of(recordType.getRecordComponents())
                  .anyMatch(component -> hasStagedBlob(component.getGenericType()));
      default -> false;
    };
  }

  private static String describeComponent(RecordComponent component) {
    return component.getGenericType().getTypeName().replaceAll("\\w+[.$]", "")
        + " "
        + component.getName();
  }
}
