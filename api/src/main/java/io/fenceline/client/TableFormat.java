package io.fenceline.client;

import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** The formats in which results and records are downloaded. */
public enum TableFormat {
  CSV("text/csv"),
  JSONL("application/jsonl"),
  /** The Arrow IPC streaming format. */
  ARROW("application/vnd.apache.arrow.stream"),
  PARQUET("application/vnd.apache.parquet"),
  /** CSV with a byte order mark, and an apostrophe before text that would start a formula. */
  SPREADSHEET("text/csv");

  private final String mediaType;

  TableFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public static TableFormat getOrDefault(@Nullable TableFormat format) {
    return format == null ? CSV : format;
  }

  public static String[] listMediaTypes() {
    var mediaTypes = new LinkedHashSet<String>();
    for (TableFormat format : values()) {
      mediaTypes.add(format.mediaType);
    }
    return mediaTypes.toArray(new String[0]);
  }

  public String getMediaType() {
    return mediaType;
  }
}
