package io.fenceline.ingest.table;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ChecksumInputStream;

/** Opens gzip, Zstandard and ZIP files, which their first bytes identify. */
public final class Decompression {
  static final int MAGIC_BYTE_COUNT = 4;
  private static final int BUFFER_BYTE_COUNT = 1 << 16;

  private Decompression() {}

  static boolean isCompressed(byte[] magic) {
    return GzipCompressorInputStream.matches(magic, magic.length)
        || ZstdUtils.matches(magic, magic.length)
        || isZip(magic);
  }

  static boolean isZip(byte[] magic) {
    return ZipArchiveInputStream.matches(magic, magic.length);
  }

  /**
   * Takes over {@code source}, and decompresses it if it is gzip or Zstandard. The returned stream
   * supports {@code mark}.
   */
  public static InputStream openStream(InputStream source) throws IOException {
    var input = new BufferedInputStream(source, BUFFER_BYTE_COUNT);
    try {
      input.mark(MAGIC_BYTE_COUNT);
      byte[] magic = input.readNBytes(MAGIC_BYTE_COUNT);
      input.reset();
      if (ZstdUtils.matches(magic, magic.length)) {
        return new BufferedInputStream(new ZstdCompressorInputStream(input), BUFFER_BYTE_COUNT);
      }
      // GZIPInputStream would take a member with a damaged header for the end of the file.
      return GzipCompressorInputStream.matches(magic, magic.length)
          ? new BufferedInputStream(
              GzipCompressorInputStream.builder()
                  .setInputStream(input)
                  .setDecompressConcatenated(true)
                  .get())
          : input;
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /** Opens the only file of a ZIP archive. The stream verifies its checksum at its end. */
  static InputStream openZipEntry(SourceFile file) throws IOException {
    SeekableByteChannel channel = file.content().openChannel();
    try {
      ZipFile archive = ZipFile.builder().setSeekableByteChannel(channel).get();
      ZipArchiveEntry entry = selectOnlyEntry(file, archive);
      InputStream verified =
          ChecksumInputStream.builder()
              .setInputStream(archive.getInputStream(entry))
              .setChecksum(new CRC32())
              .setExpectedChecksumValue(entry.getCrc())
              .get();
      return new FilterInputStream(new BufferedInputStream(verified, BUFFER_BYTE_COUNT)) {
        @Override
        public void close() throws IOException {
          IOUtils.close(verified, archive);
        }
      };
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private static ZipArchiveEntry selectOnlyEntry(SourceFile file, ZipFile archive) {
    if (archive.getEntry("[Content_Types].xml") != null || archive.getEntry("mimetype") != null) {
      throw file.createError("this is a spreadsheet. Save it as CSV");
    }
    List<ZipArchiveEntry> entries =
        Collections.list(archive.getEntries()).stream()
            .filter(entry -> !entry.isDirectory() && !entry.getName().startsWith("__MACOSX/"))
            .toList();
    if (entries.size() != 1) {
      throw file.createError(
          "this ZIP archive has %d files, but must have one. Extract them"
              .formatted(entries.size()));
    }
    return entries.getFirst();
  }
}
