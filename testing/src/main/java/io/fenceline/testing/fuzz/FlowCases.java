package io.fenceline.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Mutations of generated flows and of a file that they include. Thread-safe. */
public final class FlowCases {
  private static final String LIBRARY =
      """
      param span = 30 # comment
      let scale(x, k) = -x / ts_std(x, k * 2, min_count = 1, scope = "session")
      let twice(x) = scale(x, span) + scale(x, 3)
      let close = ffill(last(trades.price, where = trades.in_session and not trades.venue == "D"), 10)
      """;
  private static final String LIBRARY_USES =
      """

      include "library.flow"
      output slope = cs_slope(close, [twice(close), null], 2, by = latest(trades.venue, 4d))
      output joined = coalesce(sum(previous(trades.size, 1h) >= asof(quotes."bid", 1m)), at_key(close, "A"))
      """;
  private static final List<String> DICTIONARY =
      Stream.concat(
              OperatorCatalog.getDefinitions().stream().map(OperatorDefinition::getName),
              Stream.of(
                  ("0 0.5 1e308 1e999 1e-320 2147483647 2147483648 9223372036854775807 0s 1ms 7d"
                          + " 36600d 106752d 99999999999999999999d \" \\ \r \n \0 [] [ ] ( ) - , = #"
                          + " \"\" \"../library.flow\" \"flow\" null true and or not include plugin"
                          + " let output param filter input keys calendar bar window delay twice(")
                      .split(" ", -1)))
          .toList();

  private final TestCatalog catalog =
      new DataGenerator(new SplittableRandom(0), Precision.FULL).generateCatalog(List.of("SPY"));

  public FuzzCase createCase(long seed) {
    var random = new SplittableRandom(seed);
    String valid =
        random.nextInt(4) == 0
            ? FlowGenerator.generateNestedFlow(random, catalog)
            : FlowGenerator.generateFlow(random, Precision.FULL);
    boolean hasLibrary = random.nextBoolean();
    boolean isLibraryMutated = hasLibrary && random.nextBoolean();
    String whole = hasLibrary ? valid + LIBRARY_USES : valid;
    String text = isLibraryMutated ? whole : Mutations.mutateText(random, whole, DICTIONARY);
    String library = isLibraryMutated ? Mutations.mutateText(random, LIBRARY, DICTIONARY) : LIBRARY;
    var source = new FlowSource("flow", text, Map.of("library.flow", library));
    return new FuzzCase(
        "a flow, followed by its library.flow",
        (text + "\n# library.flow\n" + library).getBytes(UTF_8),
        () -> FlowCompiler.compile(FlowCompiler.compile(source, Map.of(), catalog).definition()),
        error -> error.getErrorCode() == ErrorCode.COMPILE_ERROR);
  }
}
