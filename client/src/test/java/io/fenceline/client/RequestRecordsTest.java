package io.fenceline.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.users.Quota;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A caller that avoids the canonical constructors keeps working when a record gains a component.
 */
final class RequestRecordsTest {
  private static final Map<Class<?>, Object> SAMPLE_VALUES =
      Map.ofEntries(
          Map.entry(String.class, "x"),
          Map.entry(boolean.class, true),
          Map.entry(Boolean.class, true),
          Map.entry(double.class, 1.0),
          Map.entry(Integer.class, 1),
          Map.entry(Long.class, 1L),
          Map.entry(List.class, List.of("x")),
          Map.entry(Instant.class, Instant.EPOCH),
          Map.entry(Duration.class, Duration.ofSeconds(1)),
          Map.entry(ContentHash.class, ContentHash.of(new byte[0])),
          Map.entry(ReadOptions.class, ReadOptions.createDefault()));

  static Stream<Class<?>> listRequestTypes() {
    Stream<Class<?>> parameterTypes =
        Arrays.stream(FencelineClient.class.getMethods())
            .flatMap(method -> Arrays.stream(method.getParameterTypes()));
    return Stream.concat(
            parameterTypes,
            Stream.of(
                CalendarApi.CalendarName.class,
                FeedApi.OpenProducerRequest.class,
                FeedApi.AppendRequest.class,
                KafkaApi.KafkaSource.class,
                ResultApi.SubscribeRequest.class,
                ResultApi.ExplainRequest.class,
                RunApi.ListRunsRequest.class,
                Quota.class))
        .filter(Class::isRecord)
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listRequestTypes")
  void hasFactoryOrConstantAndOneConstructor(Class<?> type) {
    assertEquals(1, type.getConstructors().length);
    assertTrue(
        Arrays.stream(type.getMethods())
                .anyMatch(method -> Modifier.isStatic(method.getModifiers()))
            || Arrays.stream(type.getFields()).anyMatch(field -> field.getType() == type));
  }

  @ParameterizedTest
  @MethodSource("listRequestTypes")
  void eachWitherChangesOneComponent(Class<? extends Record> type) throws Exception {
    for (Method method : type.getMethods()) {
      if (!method.getName().startsWith("with") || method.getParameterCount() != 1) {
        continue;
      }
      Record original = Records.createRecord(type);
      Class<?> valueType = method.getParameterTypes()[0];
      Object value =
          valueType.isEnum() ? valueType.getEnumConstants()[0] : SAMPLE_VALUES.get(valueType);
      assertNotEquals(null, value, "SAMPLE_VALUES lacks " + valueType);

      Object copy = method.invoke(original, value);

      List<String> changedNames = new ArrayList<>();
      for (RecordComponent component : type.getRecordComponents()) {
        Method accessor = component.getAccessor();
        if (!Objects.equals(accessor.invoke(original), accessor.invoke(copy))) {
          changedNames.add(component.getName());
        }
      }
      assertEquals(1, changedNames.size(), method + " changed " + changedNames);
    }
  }
}
