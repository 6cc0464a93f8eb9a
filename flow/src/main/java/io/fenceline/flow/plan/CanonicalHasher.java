package io.fenceline.flow.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Hashes the parts of a plan without ambiguity, as docs/formats/flow.md specifies. */
final class CanonicalHasher {
  private final MessageDigest digest = ContentHash.createDigest();
  private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);

  CanonicalHasher(String tag) {
    addText(tag);
  }

  CanonicalHasher addLong(long value) {
    digest.update(buffer.putLong(0, value).array());
    return this;
  }

  CanonicalHasher addDouble(double value) {
    return addLong(Double.doubleToLongBits(value));
  }

  CanonicalHasher addText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    addLong(bytes.length);
    digest.update(bytes);
    return this;
  }

  CanonicalHasher addHash(ContentHash hash) {
    digest.update(hash.toBytes());
    return this;
  }

  <T> CanonicalHasher addAll(Collection<T> elements, BiConsumer<CanonicalHasher, T> adder) {
    addLong(elements.size());
    elements.forEach(element -> adder.accept(this, element));
    return this;
  }

  static ContentHash hashInput(Input input) {
    var hasher = new CanonicalHasher("input").addHash(input.datasetId());
    return (input.keys() == null
            ? hasher.addLong(-1)
            : hasher.addAll(input.keys(), CanonicalHasher::addText))
        .finishHash();
  }

  static ContentHash hashWithVersion(ContentHash hash, LanguageVersion version) {
    return new CanonicalHasher("version").addHash(hash).addLong(version.getNumber()).finishHash();
  }

  CanonicalHasher addCall(OperatorDefinition operator, Options options) {
    return addText(operator.getCanonicalName())
        .addAll(options.values().entrySet(), CanonicalHasher::addOption);
  }

  private void addOption(Map.Entry<String, Object> option) {
    addText(option.getKey());
    switch (option.getValue()) {
      case Double number -> addDouble(number);
      case Long duration -> addLong(duration);
      case Object text -> addText(text.toString());
    }
  }

  CanonicalHasher addExpression(
      RecordExpression expression, Function<Input, ContentHash> inputIds) {
    return switch (expression) {
      case RecordExpression.Constant constant -> addText("constant").addDouble(constant.value());
      case RecordExpression.Text text -> addText("text").addText(text.value());
      case RecordExpression.Column column ->
          addText("column").addText(column.name()).addText(column.type().name());
      case RecordExpression.InSession _ -> addText("in_session");
      case RecordExpression.Time time -> addText("time").addText(time.name());
      case RecordExpression.Elementwise call ->
          addText(call.operator().getCanonicalName())
              .addAll(call.arguments(), (_, argument) -> addExpression(argument, inputIds));
      case RecordExpression.Previous previous ->
          addText("previous").addExpression(previous.value(), inputIds).addLong(previous.maxAge());
      case RecordExpression.AsOf asOf ->
          addText("asof")
              .addHash(inputIds.apply(asOf.input()))
              .addExpression(asOf.value(), inputIds)
              .addLong(asOf.maxAge());
    };
  }

  /** Adds everything about {@code node} except its arguments. */
  CanonicalHasher addNode(Node node) {
    return switch (node) {
      case Node.Constant constant -> addText("constant").addDouble(constant.value());
      case Node.Text text -> addText("text").addText(text.value());
      case Node.BarIndex _ -> addText("bar_index");
      case Node.BarOfSession _ -> addText("bar_of_session");
      case Node.BarDate date -> addText("bar_date").addText(date.field().name());
      case Node.Aggregate aggregate -> addText("aggregate").addHash(aggregate.contentId());
      case Node.Elementwise call -> addCall(call.operator(), Options.NONE);
      case Node.TimeSeries call -> addCall(call.operator(), call.options());
      case Node.Panel call -> addCall(call.operator(), call.options());
      case Node.TableCall call -> addCall(call.operator(), call.options());
      case Node.CrossSection call ->
          addCall(call.operator(), call.options()).addLong(call.values().size());
      case Node.AtKey atKey -> addText("at_key").addText(atKey.key());
      case Node.Lookup _ -> addText("lookup");
      case Node.Key _ -> addText("key");
      case Node.StringCall call -> addCall(call.operator(), call.options());
      case Node.FirstRelease _ -> addText("first_release");
      case Node.State state -> addText("state").addLong(state.index());
      case Node.Prior prior -> addText("prior").addLong(prior.stateIndex());
      case Node.AdjustmentFactor _ -> addText("adjustment_factor");
      case Node.Predict _ -> addText("predict");
      case Node.Column _ -> throw new IllegalArgumentException("A column has the hash of its term");
    };
  }

  ContentHash finishHash() {
    return ContentHash.fromDigest(digest);
  }
}
