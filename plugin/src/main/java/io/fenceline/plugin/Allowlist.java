package io.fenceline.plugin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The parts of the JDK that a plug-in may use. Nothing here reads a clock, a system property, an
 * identity hash or the bits of a NaN, does I/O, starts a thread or reflects.
 */
final class Allowlist {
  private static final String EXCEPTIONS =
      "java/lang/(Runtime|IllegalArgument|IllegalState|Arithmetic|UnsupportedOperation|(Array)?IndexOutOfBounds)?Exception";
  private static final String FUNCTIONS =
      "java/lang/Comparable|java/util/Comparator|java/util/function/\\w+|io/fenceline/spi/\\w+Operator";
  private static final Pattern SUPERTYPES =
      Pattern.compile("java/lang/(Object|Record)|" + FUNCTIONS);

  /** Every class inherits these, so they are refused on the plug-in's own classes too. */
  private static final Set<String> IDENTITY_METHODS =
      Set.of("hashCode", "toString", "getClass", "wait", "notify", "notifyAll", "finalize");

  /** Each pattern matches {@code owner.name:descriptor}. */
  private static final List<Pattern> MEMBERS =
      List.of(
          allowMembers("java/lang/(Object|Record)|\\[.*", "<init>|clone|equals"),
          allowMembers(EXCEPTIONS, "<init>"),
          allowMembers(FUNCTIONS, "\\w+"),
          allowMembers("java/lang/(Strict)?Math", "(?!random)\\w+"),
          allowMembers(
              "java/lang/(Double|Float|Long|Integer|Boolean|Number)",
              "valueOf|\\w+Value|is(NaN|Finite|Infinite)|compare(To)?|equals|min|max|sum|signum|bitCount|numberOf\\w+Zeros|doubleToLongBits|longBitsToDouble"),
          allowMembers("java/lang/System", "arraycopy"),
          allowMembers("java/util/Objects", "requireNonNull|checkIndex|equals"),
          allowMembers(
              "java/util/Arrays",
              "sort|fill|copyOf(Range)?|binarySearch|setAll|stream|asList|equals"),
          allowMembers("java/util/Collections", "sort|reverse(Order)?|min|max|swap"),
          allowMembers(
              "java/util/(Collection|(Array)?List|(Array)?Deque|(Priority)?Queue|Iterator)",
              "<init>|of|(add|get|remove|peek|poll|offer)(All|First|Last)?|set|size|isEmpty|clear|push|pop|sort|contains|indexOf|subList|reversed|stream|forEach|iterator|hasNext|next"),
          allowMembers(
              "java/util/(Optional\\w*|\\w+SummaryStatistics)", "get\\w*|is\\w+|orElse\\w*"),
          allowMembers(
              "java/util/stream/(Double|Int|Long)?Stream",
              "of|range(Closed)?|(map|flatMap)(To\\w+)?|filter|sorted|distinct|limit|skip|boxed|asDoubleStream|reduce|sum|average|min|max|count|summaryStatistics|\\w+Match|findFirst|forEach|toArray|toList"),
          allowMembers("java/util/(Splittable)?Random", "next(Int|Long|Double|Boolean)"),
          Pattern.compile("java/util/(Splittable)?Random\\.<init>:\\(J\\)V"),
          Pattern.compile("java/util/Random\\.nextGaussian:\\(\\)D"));

  /**
   * The {@link #MEMBERS} whose results are unspecified, with remedies. Only stored flows have them.
   */
  private static final Map<Pattern, String> UNSPECIFIED_MEMBERS =
      Map.of(
          allowMembers("java/util/SplittableRandom", ".*"), "Use Random with a seed",
          Pattern.compile("java/util/Random\\.next(Int:\\(II|Long:\\(J|Double:\\(D).*"),
              "Use nextInt(bound), or scale nextDouble()",
          allowMembers("java/util/PriorityQueue", ".*"),
              "Sort a list or an array: the sort is stable",
          allowMembers("java/util/DoubleSummaryStatistics", "get(Sum|Average)"),
              "Use DoubleStream.sum or average",
          allowMembers("java/util/stream/Stream", "distinct"),
              "Use distinct on a stream of numbers",
          Pattern.compile("java/util/stream/Stream\\.reduce:.*BiFunction.*"),
              "Use reduce with two arguments, or a loop",
          Pattern.compile("java/util/Arrays\\.binarySearch:\\(\\[[^D].*"),
              "Search a double[], or write a loop");

  private Allowlist() {}

  /** Returns what to use instead of a member, if its result is unspecified and not pinned. */
  static Optional<String> findReplacement(String owner, String name, String descriptor) {
    String member = owner + "." + name + ":" + descriptor;
    return UNSPECIFIED_MEMBERS.entrySet().stream()
        .filter(entry -> entry.getKey().matcher(member).matches())
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static Pattern allowMembers(String owners, String names) {
    return Pattern.compile("(" + owners + ")\\.(" + names + "):.*");
  }

  static boolean isIdentityMethod(String name) {
    return IDENTITY_METHODS.contains(name);
  }

  static boolean allowsMember(String owner, String name, String descriptor) {
    String member = owner + "." + name + ":" + descriptor;
    return MEMBERS.stream().anyMatch(pattern -> pattern.matcher(member).matches());
  }

  static boolean allowsSupertype(String internalName) {
    return SUPERTYPES.matcher(internalName).matches();
  }

  static boolean allowsCatch(String internalName) {
    return internalName.matches(EXCEPTIONS);
  }
}
