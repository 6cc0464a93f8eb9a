package io.fenceline.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The standard streams of one invocation, which tests replace.
 *
 * @param out receives data. A write throws when the reader has gone, unlike {@code System.out}
 * @param err receives progress and errors
 * @param isInteractive whether a person watches {@code err}, so that a line can be redrawn
 */
public record Terminal(InputStream in, OutputStream out, PrintStream err, boolean isInteractive) {
  static Terminal createSystemTerminal() {
    return new Terminal(
        System.in, new FileOutputStream(FileDescriptor.out), System.err, isErrorStreamTerminal());
  }

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  private static boolean isErrorStreamTerminal() {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString();
      return device.startsWith("/dev/pts/") || device.startsWith("/dev/tty");
    } catch (IOException e) {
      var console = System.console();
      return console != null && console.isTerminal();
    }
  }
}
