import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.MappedCopy;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Prints a byte that was read from a damaged page, and the outcome of the check that follows. */
final class MisreadPage {
  private static final int PAGE_BYTE_COUNT = 64 << 10;

  /** The arguments are a directory, and whether the disk returns the right bytes again. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    byte[] content = new byte[4 * PAGE_BYTE_COUNT];
    Arrays.fill(content, (byte) 1);
    Path original = Files.write(Path.of(arguments[0], "original"), content);
    Path file = Files.copy(original, Path.of(arguments[0], "copy"));
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      var copy =
          new MappedCopy(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length, arena), content);
      replaceFirstPage(file, Path.of("/dev/zero"));
      System.out.println(copy.getMemory().asByteBuffer().get(0));
      if (Boolean.parseBoolean(arguments[1])) {
        replaceFirstPage(file, original);
      }
      copy.verifyContent();
      System.out.println("accepted");
    } catch (FencelineException _) {
      System.out.println("rejected");
    }
  }

  /** A direct write changes the disk and evicts the page. */
  private static void replaceFirstPage(Path file, Path source)
      throws IOException, InterruptedException {
    String[] command = {
      "dd",
      "if=" + source,
      "of=" + file,
      "bs=" + PAGE_BYTE_COUNT,
      "count=1",
      "conv=notrunc",
      "oflag=direct"
    };
    if (new ProcessBuilder(command).start().waitFor() != 0) {
      throw new IOException("A direct write to %s failed".formatted(file));
    }
  }

  private MisreadPage() {}
}
