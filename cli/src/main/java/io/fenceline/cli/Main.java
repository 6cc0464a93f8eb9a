package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code fenceline} command. */
@Command(
    name = "fenceline",
    description = "Point-in-time flows over revised data: backtest, replay and live.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nExit codes: 0 success, 1 the operation failed, 2 invalid usage or input.")
public final class Main {
  private static final int EXIT_FAILED = 1;
  private static final int EXIT_INVALID = 2;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "The cluster's client.json. Default: FENCELINE_CONFIG, or the local cluster's.")
  private @Nullable Path configFile;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  private final Terminal terminal;

  private Main(Terminal terminal) {
    this.terminal = terminal;
  }

  public static void main(String[] arguments) {
    Preloader.startThreads();
    System.exit(execute(Terminal.createSystemTerminal(), arguments));
  }

  /** Runs one command in this process and returns its exit code. */
  public static int execute(Terminal terminal, String... arguments) {
    var main = new Main(terminal);
    for (String argument : arguments) {
      // The JVM decodes arguments in the locale's charset, and replaces invalid bytes.
      if (argument.contains("\uFFFD")) {
        main.printError(
            ErrorCode.INVALID_ARGUMENT,
            "The argument '%s' has bytes that the locale cannot decode. Pass UTF-8 text under a UTF-8 locale, such as LC_ALL=C.UTF-8"
                .formatted(argument));
        return EXIT_INVALID;
      }
    }
    var root = new CommandLine(main);
    root.getCommandSpec()
        .versionProvider(
            () -> new String[] {"fenceline " + Main.class.getPackage().getImplementationVersion()});
    CommandTable.addCommands(root, List.of(arguments));
    return root.registerConverter(
            Instant.class, text -> Times.toInstant(convertArgument(text, Times::parse)))
        .registerConverter(ContentHash.class, text -> convertArgument(text, ContentHash::parse))
        .registerConverter(Duration.class, Main::parseDuration)
        .registerConverter(BigDecimal.class, Main::parseNumber)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(terminal.out(), true, UTF_8))
        .setErr(new PrintWriter(terminal.err(), true, UTF_8))
        .setParameterExceptionHandler((failure, _) -> main.reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> main.reportFailure(failure))
        .execute(arguments);
  }

  ClientConfig readConfig() {
    return configFile == null ? ClientConfig.readDefault() : ClientConfig.read(configFile);
  }

  Terminal getTerminal() {
    return terminal;
  }

  private static Duration parseDuration(String text) {
    return Duration.ofNanos(
        Times.parseDuration(text)
            .orElseThrow(() ->
                new TypeConversionException(
                    "'%s' is not a duration such as 30m or 7d".formatted(text))));
  }

  private static BigDecimal parseNumber(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new CommandLine.TypeConversionException("'%s' is not a number".formatted(text));
    }
  }

  private static <T> T convertArgument(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (FencelineException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private int reportUsageError(ParameterException failure) {
    printError(ErrorCode.INVALID_ARGUMENT, String.valueOf(failure.getMessage()));
    CommandLine command = failure.getCommandLine();
    if (!CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr())
        && !command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    } else {
      terminal.err().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    }
    return EXIT_INVALID;
  }

  private int reportFailure(Throwable failure) {
    switch (failure) {
      case UncheckedIOException unchecked -> {
        return reportFailure(Objects.requireNonNull(unchecked.getCause()));
      }
      case FencelineException coded -> {
        printError(coded.getErrorCode(), String.valueOf(coded.getMessage()));
        return coded.getErrorCode().getCategory() == ErrorCode.Category.USER
            ? EXIT_INVALID
            : EXIT_FAILED;
      }
      case NoSuchFileException missing -> {
        printError(ErrorCode.NOT_FOUND, "No such file or directory: " + missing.getFile());
        return EXIT_INVALID;
      }
      case AccessDeniedException denied ->
          printError(ErrorCode.PERMISSION_DENIED, "Permission denied: " + denied.getFile());
      // The reader of stdout, such as head, has all that it asked for.
      case IOException io when "Broken pipe".equals(io.getMessage()) -> {}
      case IOException io -> printError(ErrorCode.UNAVAILABLE, String.valueOf(io.getMessage()));
      default -> failure.printStackTrace(terminal.err());
    }
    return EXIT_FAILED;
  }

  private void printError(ErrorCode code, String message) {
    terminal.err().println("error: [" + code + "] " + TerminalText.escapeControls(message));
  }
}
