package io.fenceline.cli;

import io.fenceline.client.TableFormat;
import io.fenceline.client.http.BodyWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The format and destination of a download. */
public final class OutputOptions {
  private static final String GZIP_EXTENSION = "GZ";
  private static final int GZIP_BUFFER_BYTE_COUNT = 64 << 10;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, jsonl, arrow, parquet or spreadsheet. Default: the extension of --output, or csv.")
  private @Nullable TableFormat format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write to this file instead of stdout, with gzip if its name ends in .gz.")
  private @Nullable Path outputFile;

  public boolean isGiven() {
    return format != null || outputFile != null;
  }

  public TableFormat getFormat() {
    if (format == null) {
      for (TableFormat candidate : TableFormat.values()) {
        if (hasExtension(candidate.name())
            || hasExtension(candidate.name() + "." + GZIP_EXTENSION)) {
          return candidate;
        }
      }
    }
    return TableFormat.getOrDefault(format);
  }

  /** Copies and closes {@code download}. A regular file is replaced only by a complete download. */
  public void saveDownload(InputStream download, Terminal terminal) throws IOException {
    try (download) {
      writeAtomically(terminal, download::transferTo);
    }
  }

  /** Replaces a regular file only if {@code writer} returns normally. */
  public void writeAtomically(Terminal terminal, BodyWriter writer) throws IOException {
    if (outputFile == null || isSpecialFile(outputFile)) {
      writeIncrementally(terminal, writer);
    } else {
      replaceFile(writer, Files.exists(outputFile) ? outputFile.toRealPath() : outputFile);
    }
  }

  /** Lets {@code writer} write to the destination directly, so that a reader sees each flush. */
  public void writeIncrementally(Terminal terminal, BodyWriter writer) throws IOException {
    if (outputFile == null) {
      writer.writeTo(terminal.out());
      return;
    }
    try (OutputStream output = Files.newOutputStream(outputFile)) {
      writeContent(output, writer);
    }
  }

  /** Compresses the content if the name of the output file ends in {@code .gz}. */
  private void writeContent(OutputStream output, BodyWriter writer) throws IOException {
    if (!hasExtension(GZIP_EXTENSION)) {
      writer.writeTo(output);
      return;
    }
    try (var compressor =
        new GZIPOutputStream(output, GZIP_BUFFER_BYTE_COUNT, /* syncFlush= */ true)) {
      writer.writeTo(compressor);
    }
  }

  private boolean hasExtension(String upperCaseExtension) {
    return outputFile != null
        && outputFile.toString().toUpperCase(Locale.ROOT).endsWith("." + upperCaseExtension);
  }

  /** A name such as /dev/stdout can link to a regular file, which the shell holds open. */
  private static boolean isSpecialFile(Path file) {
    boolean isDescriptor = file.startsWith("/dev") || file.startsWith("/proc");
    return (isDescriptor && Files.isSymbolicLink(file))
        || (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file));
  }

  private void replaceFile(BodyWriter writer, Path file) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    Path partialFile =
        directory.resolve(
            ".fenceline-%d-%d.partial".formatted(ProcessHandle.current().pid(), System.nanoTime()));
    partialFile.toFile().deleteOnExit();
    try {
      try (OutputStream output =
          Files.newOutputStream(partialFile, StandardOpenOption.CREATE_NEW)) {
        if (Files.exists(file)) {
          Files.setPosixFilePermissions(partialFile, Files.getPosixFilePermissions(file));
        }
        writeContent(output, writer);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }
}
