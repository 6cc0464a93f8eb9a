package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;

/**
 * A user's file, on disk or in memory, that can be opened any number of times.
 *
 * @param name the user's name for it, which is never used as a path
 * @param lineOffset added to reported line numbers, if this is one block of a longer text
 */
public record SourceFile(String name, long lineOffset, Content content, FieldScans scans) {

  /** Half a surrogate pair, which no valid bytes give alone, unlike U+FFFD. */
  private static final char MALFORMED_MARK = Character.MAX_LOW_SURROGATE;

  /** Opens the bytes at their start. */
  @FunctionalInterface
  public interface Content {
    SeekableByteChannel openChannel() throws IOException;
  }

  public SourceFile(String name, long lineOffset, Content content) {
    this(name, lineOffset, content, new FieldScans());
  }

  public static SourceFile of(String name, Path path) {
    return new SourceFile(name, 0, () -> Files.newByteChannel(path));
  }

  public static SourceFile of(String name, byte[] bytes) {
    return new SourceFile(name, 0, () -> new SeekableInMemoryByteChannel(bytes));
  }

  /** Fills {@code target} with the bytes at {@code offset}, without moving its position. */
  void readFully(long offset, ByteBuffer target) throws IOException {
    try (SeekableByteChannel channel = content.openChannel()) {
      IOUtils.readFully(channel.position(offset), target.duplicate());
    }
  }

  boolean isCompressed() throws IOException {
    return Decompression.isCompressed(readMagic());
  }

  InputStream openStream() throws IOException {
    return Decompression.isZip(readMagic())
        ? Decompression.openZipEntry(this)
        : Decompression.openStream(Channels.newInputStream(content.openChannel()));
  }

  private byte[] readMagic() throws IOException {
    try (InputStream input = Channels.newInputStream(content.openChannel())) {
      return input.readNBytes(Decompression.MAGIC_BYTE_COUNT);
    }
  }

  /** Opens the text without its byte order mark. */
  Reader openText(Charset charset) throws IOException {
    var text = new BufferedReader(new InputStreamReader(openStream(), createDecoder(charset)));
    try {
      text.mark(1);
      if (text.read() != '\uFEFF') {
        text.reset();
      }
      return text;
    } catch (IOException e) {
      text.close();
      throw e;
    }
  }

  /** Tells whether all bytes are valid UTF-8, and some character takes several. */
  public boolean hasMultibyteUtf8() {
    try (var text = new InputStreamReader(openStream(), UTF_8.newDecoder())) {
      char[] buffer = new char[1 << 14];
      int characterBits = 0;
      for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
        for (int index = 0; index < count; index++) {
          characterBits |= buffer[index];
        }
      }
      return characterBits > Byte.MAX_VALUE;
    } catch (IOException e) {
      // Malformed bytes are another encoding, and the file's reader reports any other failure.
      return false;
    }
  }

  boolean hasByteOrderMark() throws IOException {
    try (InputStream input = openStream()) {
      return Arrays.equals(
          input.readNBytes(ByteOrderMark.UTF_8.length()), ByteOrderMark.UTF_8.getBytes());
    }
  }

  /** Marks malformed bytes in the text, so that an error can name their line. */
  public static CharsetDecoder createDecoder(Charset charset) {
    return charset
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .onUnmappableCharacter(CodingErrorAction.REPLACE)
        .replaceWith(String.valueOf(MALFORMED_MARK));
  }

  /** Tells whether a {@link #createDecoder} wrote {@code character} for malformed bytes. */
  public static boolean isMalformedMark(char previousCharacter, char character) {
    return character == MALFORMED_MARK && !Character.isHighSurrogate(previousCharacter);
  }

  static boolean hasEncodingError(String text) {
    int index = text.indexOf(MALFORMED_MARK);
    while (index > 0 && !isMalformedMark(text.charAt(index - 1), MALFORMED_MARK)) {
      index = text.indexOf(MALFORMED_MARK, index + 1);
    }
    return index >= 0 || text.indexOf('\0') >= 0;
  }

  void checkEncoding(long lineNumber, String text) {
    if (hasEncodingError(text)) {
      throw createLineError(
          lineNumber,
          (text.indexOf('\0') < 0
                  ? "the bytes are"
                  : "a value has a NUL character, so it is damaged or")
              + " not text in the expected encoding. Name the file's encoding, as in --encoding windows-1252 or --encoding UTF-16");
    }
  }

  public FencelineException createError(String reason) {
    return new FencelineException(ErrorCode.INVALID_INPUT, name + ": " + reason);
  }

  FencelineException createLineError(long lineNumber, String reason) {
    return new FencelineException(
        ErrorCode.INVALID_INPUT, describeLine(lineNumber) + ": " + reason);
  }

  String describeLine(long lineNumber) {
    return name + ", line " + (lineNumber + lineOffset);
  }

  String describeRow(long rowIndex) {
    return name + ", row " + (rowIndex + 1);
  }
}
