package io.fenceline.flow.model;

import io.fenceline.core.ContentHash;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decodes each model version once for all evaluators of a node, and keeps it while the heap has
 * room. Thread-safe.
 */
public final class TreeScorers {
  /** For a plan that is not evaluated, or whose models hold their trees. */
  public static final TreeScorers WITHOUT_STORE =
      new TreeScorers(hash -> {
        throw new IllegalStateException("The plan has no reader for the trees " + hash);
      });

  private final Function<ContentHash, Stream<byte[]>> chunkReader;
  private final Map<ContentHash, Entry> entries = new ConcurrentHashMap<>();

  private final class Entry {
    private SoftReference<Scorer> reference = new SoftReference<>(null);

    synchronized Scorer getScorer(String text) {
      Scorer scorer = reference.get();
      if (scorer == null) {
        scorer =
            switch (Model.decode(text)) {
              case TreeModel model -> createTreeScorer(model);
              case NetworkModel model ->
                  new NetworkScorer(model, model.readParameters(chunkReader));
            };
        reference = new SoftReference<>(scorer);
      }
      return scorer;
    }
  }

  /** {@code chunkReader} lazily reads the chunks of {@link Model.Encoded} by their hash. */
  public TreeScorers(Function<ContentHash, Stream<byte[]>> chunkReader) {
    this.chunkReader = chunkReader;
  }

  Scorer getScorer(String text) {
    return entries.computeIfAbsent(ContentHash.of(text), _ -> new Entry()).getScorer(text);
  }

  private Scorer createTreeScorer(TreeModel model) {
    ContentHash hash = model.treesHash();
    return new TreeScorer(
        model,
        hash == null
            ? model.trees().stream()
            : chunkReader
                .apply(hash)
                .flatMap(chunk -> PackedTree.decodeChunk(chunk).stream())
                .map(tree -> {
                  TreeModel.checkTree(tree, model.featureCount());
                  return tree;
                }));
  }
}
