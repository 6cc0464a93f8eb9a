package io.fenceline.ingest.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.table.SourceFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochOutliersTest {
  private static final long MIN_STORED_TIME = Times.parse("2020-01-01");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1969-10-01T00:00Z 1970-01-01T00:00Z 2023-01-01T00:00Z",
        "1970-01-01T00:00Z 1971-01-01T00:00Z",
        "1970-01-01T00:00Z 1970-01-02T00:00Z 1970-01-05T00:00Z",
        "1970-06-01T15:59:59Z 1971-06-01T15:59:59Z"
      })
  void acceptsABatchWhoseHistoryIncludes1970(String times) {
    RecordBatch batch = decodeBatch(times);

    assertThatCode(() -> EpochOutliers.checkBatch(batch, MIN_STORED_TIME))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1970-01-01T00:00Z",
        "1969-12-31T23:59:59Z 1970-01-01T00:00Z",
        "1970-01-20T18:00Z 1970-01-20T18:01:26.400Z"
      })
  void refusesABatchOfPlaceholdersOrOfAnotherUnit(String times) {
    RecordBatch batch = decodeBatch(times);

    assertThatThrownBy(() -> EpochOutliers.checkBatch(batch, MIN_STORED_TIME))
        .hasMessageContaining("decades later");
  }

  private static RecordBatch decodeBatch(String times) {
    String text = "symbol,event_time\nA," + times.replace(" ", "\nA,");
    return new FeedDecoder(Schema.of(), ReadOptions.createDefault())
        .decodeBatch(SourceFile.of("batch", text.getBytes(UTF_8)));
  }
}
