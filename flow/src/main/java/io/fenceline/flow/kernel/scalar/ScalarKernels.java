package io.fenceline.flow.kernel.scalar;

import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.kernel.series.History;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;

/**
 * Replaces the kernels' classes by scalar translations in a JVM without the optimizing compiler,
 * which would allocate each vector. journal/scalar-kernels.md has the measurements.
 */
public final class ScalarKernels {
  private static final int OPTIMIZING_TIER = 4;

  /**
   * The kernels that use the Vector API, by another class of their package. The scorers of models
   * stay as they are, because their panels need twice as many lanes of floats as of doubles.
   */
  static final Map<Class<?>, List<String>> CLASS_NAMES =
      Map.of(
          SegmentRef.class,
          List.of("CodeVectors"),
          Nulls.class,
          List.of(
              "Decimals",
              "DeviationSums",
              "ExactSum",
              "ExponentialKernels",
              "Lanes",
              "LogarithmKernel",
              "LogicKernels",
              "MomentStatistic",
              "NativeRows",
              "PresenceBits",
              "RankCodes",
              "Regression",
              "Rows",
              "Tiles",
              "TopKernel"),
          AggregateKernel.class,
          List.of("ExtremeFold", "PrefixSums"),
          PanelKernel.class,
          List.of("BarSummarizer"),
          History.class,
          List.of(
              "BandedSamples",
              "ExponentialDecayKernel",
              "ExtremeAgeKernel",
              "ForwardFillKernel",
              "LinearDecayKernel",
              "Lookback",
              "MomentMerger",
              "ShapeKernel",
              "SimpleMerger",
              "SimpleReduction",
              "SortedSamples",
              "SortingNetwork",
              "TileParts",
              "WeightedForecastKernel",
              "WindowKernels$Rank"));

  private static volatile boolean isInstalled;

  private ScalarKernels() {}

  /** Must run once, before the JVM has loaded any kernel. Otherwise it throws a linkage error. */
  public static void installUnlessOptimized() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (jvm != null
        && Integer.parseInt(jvm.getVMOption("TieredStopAtLevel").getValue()) < OPTIMIZING_TIER) {
      isInstalled = true;
      CLASS_NAMES.forEach(ScalarKernels::defineClasses);
    }
  }

  private static void defineClasses(Class<?> neighbor, List<String> names) {
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(neighbor, MethodHandles.lookup());
      for (String name : names) {
        lookup.defineClass(readClass(neighbor, name));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot define classes beside type=" + neighbor, e);
    }
  }

  /** Returns the class file that this JVM uses for {@code name} in the package of {@code type}. */
  public static byte[] readClass(Class<?> type, String name) {
    try (InputStream input = requireNonNull(type.getResourceAsStream(name + ".class"), name)) {
      byte[] bytes = input.readAllBytes();
      return isInstalled ? KernelTranslator.translateClass(bytes, type.getClassLoader()) : bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
