package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupPackTest {
  @Test
  void salvagesEveryEntryAfterAnyFlippedBitOfTheFooter(@TempDir Path directory) throws IOException {
    var storage = new DirectoryPacks(directory);
    BackupPack.Writer writer = storage.createWriter();
    List<BackupPack.Entry> expected = new ArrayList<>();
    for (int byteCount : new int[] {100, 1, 3_000}) {
      byte[] content = new byte[byteCount];
      expected.add(writer.appendBlob(ContentHash.of(content), content));
    }
    writer.finishPack();
    Path file = directory.resolve(writer.getName());
    byte[] intact = Files.readAllBytes(file);
    var pack = storage.streamPacks().toList().getFirst();

    for (int bit = 0; bit < Long.SIZE; bit++) {
      byte[] damaged = intact.clone();
      damaged[intact.length - 1 - bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);

      assertThat(BackupPack.listEntries(storage, pack)).isEmpty();
      assertThat(BackupPack.salvageEntries(storage, pack)).as("bit %d", bit).isEqualTo(expected);
    }
  }
}
