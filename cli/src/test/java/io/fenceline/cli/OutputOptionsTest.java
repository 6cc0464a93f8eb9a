package io.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.TableFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class OutputOptionsTest {
  @TempDir private Path directory;

  private static OutputOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(new OutputOptions(), arguments);
  }

  private static InputStream decompressFile(Path file) throws IOException {
    return new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)));
  }

  @Test
  void takesTheFormatFromTheExtensionUnlessItIsGiven() {
    assertThat(parseOptions("-o", "a.Parquet").getFormat()).isEqualTo(TableFormat.PARQUET);
    assertThat(parseOptions("-o", "a.parquet", "--format", "JSONL").getFormat())
        .isEqualTo(TableFormat.JSONL);
    assertThat(parseOptions("-o", "a.jsonl.gz").getFormat()).isEqualTo(TableFormat.JSONL);
    assertThat(parseOptions("-o", "a.txt").getFormat()).isEqualTo(TableFormat.CSV);
  }

  @Test
  void compressesADownloadToAGzipFile() throws IOException {
    Path file = directory.resolve("results.csv.gz");

    parseOptions("-o", file.toString())
        .saveDownload(new ByteArrayInputStream(new byte[] {'x'}), null);

    assertThat(decompressFile(file)).hasContent("x");
  }

  @Test
  void makesEachFlushOfAGzipFileReadable() throws IOException {
    Path file = directory.resolve("results.csv.gz");

    parseOptions("-o", file.toString())
        .writeIncrementally(
            null,
            output -> {
              output.write('x');
              output.flush();
              assertThat(decompressFile(file).read()).isEqualTo('x');
              output.write('y');
            });

    assertThat(decompressFile(file)).hasContent("xy");
  }

  @Test
  void keepsTheOldFileIfTheDownloadFailsMidway() throws IOException {
    Path file = Files.writeString(directory.resolve("results.csv"), "old");
    InputStream brokenStream = InputStream.nullInputStream();
    brokenStream.close();
    var download = new SequenceInputStream(new ByteArrayInputStream(new byte[100]), brokenStream);

    assertThatThrownBy(() -> parseOptions("-o", file.toString()).saveDownload(download, null))
        .isInstanceOf(IOException.class);

    assertThat(file).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("results.csv");
  }

  @Test
  void replacesTheTargetOfALinkAndKeepsItsPermissions() throws IOException {
    Path file = Files.writeString(directory.resolve("results.csv"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), file);
    OutputOptions options = parseOptions("-o", link.toString());
    InputStream brokenStream = InputStream.nullInputStream();
    brokenStream.close();

    assertThatThrownBy(() -> options.saveDownload(brokenStream, null))
        .isInstanceOf(IOException.class);
    assertThat(file).hasContent("old");
    options.saveDownload(new ByteArrayInputStream(new byte[] {'x'}), null);

    assertThat(link).isSymbolicLink().hasContent("x");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
