package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Plan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Compiles flows against the datasets {@code trades} and {@code quotes}. */
final class TestFlows {
  static final String HEADER = "flow test\ninput trades\ninput quotes\nbar 1m\n";

  private static final Map<String, Schema> SCHEMAS =
      Map.of(
          "trades",
          Schema.of(
              new Schema.Column("price", ColumnType.FLOAT64),
              new Schema.Column("size", ColumnType.INT64),
              new Schema.Column("venue", ColumnType.STRING)),
          "ranker",
          ModelDataset.SCHEMA,
          "quotes",
          Schema.of(
              new Schema.Column("ask", ColumnType.FLOAT64),
              new Schema.Column("Bid Price", ColumnType.FLOAT64)));

  private static final FlowEnvironment ENVIRONMENT =
      new FlowEnvironment() {
        @Override
        public Optional<DatasetBinding> findDataset(String name) {
          return Optional.ofNullable(SCHEMAS.get(name))
              .map(schema -> new DatasetBinding(ContentHash.of(name), schema));
        }

        @Override
        public Optional<Calendar> findCalendar(String name) {
          return Optional.of(new Calendar(new long[] {0}, new long[] {Times.HOUR}))
              .filter(_ -> name.equals("TEST"));
        }

        @Override
        public Set<List<String>> listFeatureNames(String model) {
          return Set.of(List.of("Price", "size", "ask"));
        }

        @Override
        public Collection<String> listDatasetNames() {
          return SCHEMAS.keySet();
        }
      };

  private TestFlows() {}

  static CompiledFlow compileSource(FlowSource source, Map<String, Double> parameters) {
    return FlowCompiler.compile(source, parameters, ENVIRONMENT);
  }

  static Plan compileText(String text) {
    return compileSource(FlowSource.of(text), Map.of()).plan();
  }

  /** Compiles {@link #HEADER} and {@code body}, in which a semicolon stands for a line break. */
  static Plan compileBody(String body) {
    return compileText(HEADER + body.replace(';', '\n'));
  }
}
