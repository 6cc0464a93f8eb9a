package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Under each stored flag, a second delivery with any single difference stores the rows that the
 * typed flags give the unchanged delivery, or is refused.
 */
class SecondDeliveryIT {
  private static final String TIMES = "#T10:00:00Z,#T18:00:00Z";
  private static final AtomicInteger DATASET_COUNT = new AtomicInteger();
  @AutoClose private static TestCluster cluster;
  @TempDir private static Path directory;

  /** In the rows, {@code #} is the date, {@code @} its day, and {@code T} both times. */
  enum Source {
    COMPOSITE_KEY("--key symbol,venue", "symbol,event_time,known_time,venue,x", "A,T,XNAS,1"),
    OTHER_KEY("--key ticker", "ticker,event_time,known_time,symbol,x", "A,T,B,1"),
    FILE_KEY("--key-from-filename", "event_time,known_time,y,x", "T,2,1"),
    RECEIVE_TIME(
        "--known-time seen --columns y,x",
        "symbol,event_time,known_time,seen,y,x",
        "A,T,#T19:00:00Z,2,1"),
    SHIFT("--event-time-shift 1m", "symbol,event_time,known_time,y,x", "A,T,2,1"),
    DELAY("--known-delay 1h --event-time-shift 1m", "symbol,event_time,y,x", "A,#T10:00:00Z,2,1"),
    ZONE(
        "--key id --event-time day --timezone Asia/Tokyo --known-delay 0s",
        "id,day,y,x",
        "A,# 10:00,2,1"),
    SESSION(
        "--event-time day --timezone America/New_York --session-close XNYS --known-delay 0s",
        "symbol,day,y,x",
        "A,#,2,1"),
    NULL_VALUE("--null-value=-999", "symbol,event_time,known_time,y,x", "A,T,2,-999"),
    SELECTION(
        "--columns y,x --event-time-shift 1m",
        "symbol,event_time,known_time,note,y,x",
        "A,T,n,2,1"),
    DELETION(
        "--record-id id --deleted gone", "symbol,event_time,known_time,id,gone,x", "A,T,7,false,1"),
    EXPORT_LAYOUT(
        "--null-value=-999",
        "symbol,event_time,known_time,record_id,deleted,x",
        "A,T,7,false,-999"),
    REPLACED_HEADER(
        "--column-names symbol,event_time,known_time,y,x --header-rows 1",
        "Ticker,Time,Seen,Open,Close",
        "A,T,2,1"),
    UNITS(
        "--header-rows 2 --event-time day --time-format %b_%d_%Y --timezone UTC --known-delay 0s",
        "symbol,day,y,x\nname,date,USD,USD", "A,Jan_@_2024,2,1"),
    FOOTER("--footer-rows 1", "symbol,event_time,known_time,y,x", "A,T,2,1"),
    DECIMAL_COMMA(
        "--decimal-comma --thousands-separator .",
        "symbol;event_time;known_time;y;x",
        "A;#T10:00:00Z;#T18:00:00Z;2,5;143,295"),
    ENCODING("--encoding windows-1252", "symbol,event_time,known_time,y,x", "Cr\u00e8me,T,2,1");

    private final String flags;
    private final String header;
    private final String row;

    Source(String flags, String header, String row) {
      this.flags = flags;
      this.header = header;
      this.row = row.replaceFirst("(^|,)T,", "$1" + TIMES + ",");
    }

    Delivery createDelivery(int day) {
      String delimiter = header.contains(";") ? ";" : ",";
      String text = row.replace("#", "2024-01-0" + day).replace("@", "0" + day);
      return new Delivery(
          Stream.concat(header.lines(), Stream.of(text))
              .map(line -> List.of(line.split(delimiter, -1)))
              .toList(),
          delimiter,
          this == FOOTER ? "Total" + day + "\n" : "",
          ISO_8859_1);
    }
  }

  record Delivery(List<List<String>> rows, String delimiter, String footer, Charset charset) {
    Delivery editRows(UnaryOperator<List<String>> editor) {
      return withRows(rows.stream().map(row -> editor.apply(new ArrayList<>(row))).toList());
    }

    Delivery withRows(List<List<String>> newRows) {
      return new Delivery(newRows, delimiter, footer, charset);
    }

    Delivery addColumn(String name, String value) {
      List<List<String>> wider = new ArrayList<>();
      for (List<String> row : rows) {
        String cell = wider.size() == rows.size() - 1 ? value : wider.isEmpty() ? name : "";
        wider.add(Stream.concat(row.stream(), Stream.of(cell)).toList());
      }
      return withRows(wider);
    }

    Path writeFile() throws IOException {
      String text =
          rows.stream()
              .map(row -> String.join(delimiter, row) + "\n")
              .collect(Collectors.joining());
      Path file = Files.createTempDirectory(directory, "2024-").resolve("A.csv");
      return Files.write(file, (text + footer).getBytes(charset));
    }
  }

  /** {@code comparedCount} is the number of leading fields of an export that must be equal. */
  record Difference(String name, Delivery delivery, boolean isAccepted, int comparedCount) {}

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(1)
            .workers(0)
            .gateways(1)
            .withoutFaults()
            .start();
  }

  @ParameterizedTest
  @EnumSource
  void storesTheRowsOfTheTypedFlagsOrRefuses(Source source) throws IOException {
    String reference = createDataset(source);
    importFile(reference, source.createDelivery(3), source.flags).requireOutput();
    List<String> expected = readLastRow(reference);

    String dataset = createDataset(source);
    for (Difference difference : listDifferences(source)) {
      CliResult result = importFile(dataset, difference.delivery(), "");

      if (result.exitCode() == 0) {
        int count = Math.min(difference.comparedCount(), expected.size());
        assertThat(readLastRow(dataset).subList(0, count))
            .as("%s: %s", difference.name(), result.stderr())
            .isEqualTo(expected.subList(0, count));
        dataset = createDataset(source);
      } else {
        assertThat(difference.isAccepted()).as("%s: %s", difference.name(), result).isFalse();
        assertThat(result.stderr()).as(difference.name()).contains("A.csv", "--");
      }
    }
  }

  private static List<Difference> listDifferences(Source source) {
    Delivery plain = source.createDelivery(3);
    List<List<String>> rows = plain.rows();
    List<String> names = rows.getFirst();
    boolean hasNames = source != Source.REPLACED_HEADER;
    int all = Integer.MAX_VALUE;
    List<Difference> differences = new ArrayList<>();
    differences.add(new Difference("none", plain, true, all));
    differences.add(new Difference("added column", plain.addColumn("z", "5"), hasNames, all));
    Delivery swapped =
        plain.editRows(row -> {
          Collections.swap(row, row.size() - 1, row.size() - 2);
          return row;
        });
    differences.add(new Difference("swapped columns", swapped, hasNames, all));
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).equals("record_id")) {
        continue; // The typed flags accept a file without ids too.
      }
      int omitted = index;
      Delivery narrower =
          plain.editRows(row -> {
            row.remove(omitted);
            return row;
          });
      boolean isOptional = List.of("x", "y", "note", "gone").contains(names.get(index));
      differences.add(new Difference("without " + names.get(index), narrower, isOptional, 5));
    }
    if (!names.contains("known_time") && hasNames) {
      Delivery correction = plain.addColumn("known_time", "2024-01-04T00:00:00Z");
      differences.add(
          new Difference(
              "known times", correction, source != Source.UNITS && source != Source.DELAY, 2));
    }
    Delivery headerless = plain.withRows(new ArrayList<>(rows));
    headerless.rows().remove(rows.size() - 2);
    differences.add(new Difference("one header row fewer", headerless, false, all));
    differences.add(
        new Difference(
            "no footer", new Delivery(rows, plain.delimiter(), "", ISO_8859_1), false, all));
    differences.add(
        new Difference(
            "UTF-8", new Delivery(rows, plain.delimiter(), plain.footer(), UTF_8), false, all));
    differences.add(
        new Difference("tabs", new Delivery(rows, "\t", plain.footer(), ISO_8859_1), true, all));
    Delivery english =
        plain.editRows(row -> row.stream().map(cell -> cell.replace(',', '.')).toList());
    differences.add(
        new Difference(
            "English locale",
            new Delivery(english.rows(), ",", plain.footer(), ISO_8859_1),
            false,
            all));
    // The differences that leave this source's file as it is repeat the first.
    return differences.stream()
        .filter(each -> each.name().equals("none") || !each.delivery().equals(plain))
        .toList();
  }

  private static String createDataset(Source source) throws IOException {
    String dataset = "d" + DATASET_COUNT.incrementAndGet();
    importFile(dataset, source.createDelivery(2), source.flags).requireOutput();
    return dataset;
  }

  private static CliResult importFile(String dataset, Delivery delivery, String flags)
      throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("import", dataset, delivery.writeFile()));
    arguments.addAll(flags.isEmpty() ? List.of() : List.of(flags.split(" ", -1)));
    return cluster.runCli(arguments.toArray());
  }

  private static List<String> readLastRow(String dataset) {
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    List<String> lines =
        cluster.runCli("dataset", "export", dataset).requireOutput().lines().toList();
    return List.of(lines.getLast().split(",", -1));
  }
}
