package io.fenceline.client.flows;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The source of a flow.
 *
 * @param fileName the name that compile errors show
 * @param includes the text of each included file, by its path relative to the flow's directory
 */
public record FlowFiles(String text, @Nullable String fileName, Map<String, String> includes) {
  public static FlowFiles of(String text) {
    return new FlowFiles(text, null, Map.of());
  }
}
