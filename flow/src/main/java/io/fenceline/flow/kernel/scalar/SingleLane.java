package io.fenceline.flow.kernel.scalar;

import jdk.incubator.vector.VectorSpecies;

/**
 * The methods of the Vector API for a vector of one lane, which is a primitive value. Each has the
 * name of the method or of the operator that it replaces, and takes the receiver first.
 */
@SuppressWarnings("ShortCircuitBoolean") // A branch on a mask is unpredictable.
public final class SingleLane {
  private SingleLane() {}

  public static int length(VectorSpecies<?> species) {
    return 1;
  }

  public static int loopBound(VectorSpecies<?> species, int length) {
    return length;
  }

  public static boolean maskAll(VectorSpecies<?> species, boolean isSet) {
    return isSet;
  }

  public static double zero(VectorSpecies<?> species) {
    return 0;
  }

  public static double broadcast(VectorSpecies<?> species, double x) {
    return x;
  }

  public static double fromArray(VectorSpecies<?> species, double[] array, int index) {
    return array[index];
  }

  public static void intoArray(double x, double[] array, int index) {
    array[index] = x;
  }

  public static double reduceLanes(double x) {
    return x;
  }

  public static double blend(double x, double y, boolean isSet) {
    return isSet ? y : x;
  }

  public static double add(double x, double y) {
    return x + y;
  }

  public static double sub(double x, double y) {
    return x - y;
  }

  public static double min(double x, double y) {
    return Math.min(x, y);
  }

  public static double max(double x, double y) {
    return Math.max(x, y);
  }

  public static boolean eq(double x, double y) {
    return x == y;
  }

  public static boolean ne(double x, double y) {
    return x != y;
  }

  public static boolean lt(double x, double y) {
    return x < y;
  }

  public static long fromArray(VectorSpecies<?> species, long[] array, int index) {
    return array[index];
  }

  public static void intoArray(long x, long[] array, int index) {
    array[index] = x;
  }

  public static long reduceLanes(long x) {
    return x;
  }

  public static long blend(long x, long y, boolean isSet) {
    return isSet ? y : x;
  }

  public static long add(long x, long y) {
    return x + y;
  }

  public static long sub(long x, long y) {
    return x - y;
  }

  public static long min(long x, long y) {
    return Math.min(x, y);
  }

  public static long max(long x, long y) {
    return Math.max(x, y);
  }

  public static boolean eq(long x, long y) {
    return x == y;
  }

  public static boolean ne(long x, long y) {
    return x != y;
  }

  public static boolean lt(long x, long y) {
    return x < y;
  }

  public static double blend(double x, long y, boolean isSet) {
    return isSet ? (double) y : x;
  }

  public static double mul(double x, double y) {
    return x * y;
  }

  public static double div(double x, double y) {
    return x / y;
  }

  public static double add(double x, double y, boolean isSet) {
    return isSet ? x + y : x;
  }

  public static double mul(double x, double y, boolean isSet) {
    return isSet ? x * y : x;
  }

  public static double abs(double x) {
    return Math.abs(x);
  }

  public static double sqrt(double x) {
    return Math.sqrt(x);
  }

  public static boolean le(double x, double y) {
    return x <= y;
  }

  public static boolean gt(double x, double y) {
    return x > y;
  }

  public static boolean ge(double x, double y) {
    return x >= y;
  }

  public static boolean eq(double x, double y, boolean isSet) {
    return isSet && x == y;
  }

  public static long reinterpretAsLongs(double x) {
    return Double.doubleToRawLongBits(x);
  }

  public static long viewAsIntegralLanes(double x) {
    return Double.doubleToRawLongBits(x);
  }

  public static double reinterpretAsDoubles(long x) {
    return Double.longBitsToDouble(x);
  }

  public static long and(long x, long y) {
    return x & y;
  }

  public static long xor(long x, long y) {
    return x ^ y;
  }

  public static long lshl(long x, long y) {
    return x << y;
  }

  public static long lshr(long x, long y) {
    return x >>> y;
  }

  public static long ashr(long x, long y) {
    return x >> y;
  }

  public static boolean and(boolean isSet, boolean isOtherSet) {
    return isSet & isOtherSet;
  }

  public static boolean or(boolean isSet, boolean isOtherSet) {
    return isSet | isOtherSet;
  }

  public static boolean not(boolean isSet) {
    return !isSet;
  }

  public static boolean anyTrue(boolean isSet) {
    return isSet;
  }

  public static int firstTrue(boolean isSet) {
    return isSet ? 0 : 1;
  }

  public static int trueCount(boolean isSet) {
    return isSet ? 1 : 0;
  }

  public static long toLong(boolean isSet) {
    return isSet ? 1 : 0;
  }
}
