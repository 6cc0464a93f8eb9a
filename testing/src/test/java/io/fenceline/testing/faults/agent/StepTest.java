package io.fenceline.testing.faults.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StepTest {
  static Stream<String> listMethodIds() {
    return FaultAgent.listMethodIds().stream();
  }

  /**
   * After renaming an instrumented method, update its name in {@link Step} or {@link FaultAgent}.
   */
  @ParameterizedTest
  @MethodSource("listMethodIds")
  void instrumentedMethodExists(String methodId) throws ClassNotFoundException {
    int dotIndex = methodId.lastIndexOf('.');
    Class<?> type =
        Class.forName(methodId.substring(0, dotIndex), false, getClass().getClassLoader());
    assertThat(type.getDeclaredMethods())
        .extracting(Method::getName)
        .contains(methodId.substring(dotIndex + 1));
  }
}
