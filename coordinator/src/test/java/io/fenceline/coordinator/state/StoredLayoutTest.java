package io.fenceline.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private static String describeComponent(RecordComponent component) {
    return component.getGenericType().getTypeName().replaceAll("\\w+[.$]", "")
        + " "
        + component.getName();
  }
}
