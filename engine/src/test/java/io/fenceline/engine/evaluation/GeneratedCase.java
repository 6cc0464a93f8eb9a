package io.fenceline.engine.evaluation;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random flow over random data, and the generator from which a test draws further choices. */
record GeneratedCase(
    long seed, SplittableRandom random, String text, TestCatalog catalog, Plan plan) {
  static GeneratedCase generate(long seed, Precision precision) {
    var random = new SplittableRandom(seed);
    // Some cases have enough keys to fill several of the engine's blocks of keys.
    int extraKeyCount = precision == Precision.FULL && seed % 10 == 9 ? random.nextInt(300) : 0;
    List<String> keys =
        Stream.concat(
                DataGenerator.KEYS.stream(),
                IntStream.range(0, extraKeyCount).mapToObj(index -> "K" + index))
            .toList();
    TestCatalog catalog = new DataGenerator(random, precision).generateCatalog(keys);
    String text = FlowGenerator.generateFlow(random, precision);
    return new GeneratedCase(seed, random, text, catalog, catalog.compileFlow(text));
  }

  WindowRange getWindows() {
    return Conformance.findWindows(plan, DataGenerator.START_TIME, DataGenerator.END_TIME);
  }

  List<ContentHash> computeHashes(Driver driver, TestCatalog data, WindowRange windows) {
    return driver.computeHashes(plan, data, windows, random);
  }

  List<ContentHash> computeBatchHashes() {
    return computeHashes(Driver.BATCH, catalog, getWindows());
  }

  @Override
  public String toString() {
    return "seed=" + seed + "\n" + text;
  }
}
