package io.fenceline.testing.fuzz;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Seeded random changes to valid inputs. Thread-safe. */
final class Mutations {
  private static final Pattern TOKEN = Pattern.compile("\"[^\"\\n]*+\"|[\\w.]++|(?s).");
  private static final int MAX_REPEATED_LENGTH = 200_000;
  private static final int[] BOUNDARY_INTEGERS = {
    0, 1, -1, 8, 127, 255, 1 << 16, 1 << 24, 1 << 28, Integer.MAX_VALUE, Integer.MIN_VALUE
  };

  private Mutations() {}

  static <T> T chooseElement(SplittableRandom random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Changes tokens of {@code text}, with replacements from itself and from {@code dictionary}. */
  static String mutateText(SplittableRandom random, String text, List<String> dictionary) {
    List<String> original = TOKEN.matcher(text).results().map(MatchResult::group).toList();
    List<String> tokens = new ArrayList<>(original);
    do {
      int index = random.nextInt(tokens.size());
      int end = Math.min(tokens.size(), index + random.nextInt(1, 40));
      String token = chooseElement(random, random.nextBoolean() ? dictionary : original);
      switch (random.nextInt(10)) {
        case 0 -> tokens.set(index, "");
        case 1 -> tokens.add(index, token);
        case 2 -> tokens.add(index, Character.toString(random.nextInt(1 << random.nextInt(5, 18))));
        case 3 -> tokens.subList(index + 1, end).clear();
        case 4 -> tokens.add(index, repeatText(random, token));
        case 5 ->
            tokens.add(index, repeatText(random, String.join("", tokens.subList(index, end))));
        default -> tokens.set(findSimilarToken(tokens, index, token), token);
      }
    } while (random.nextInt(3) == 0);
    return String.join("", tokens);
  }

  static byte[] mutateBytes(SplittableRandom random, byte[] original) {
    byte[] bytes = original.clone();
    do {
      int index = random.nextInt(bytes.length);
      int length = Math.min(bytes.length - index, random.nextInt(1, 32));
      int boundary = BOUNDARY_INTEGERS[random.nextInt(BOUNDARY_INTEGERS.length)];
      switch (random.nextInt(16)) {
        case 0 -> bytes = Arrays.copyOf(bytes, index + 1);
        case 1 ->
            System.arraycopy(
                bytes, index, bytes, random.nextInt(bytes.length - length + 1), length);
        case 2 -> Arrays.fill(bytes, index, index + length, (byte) boundary);
        case 3, 4 ->
            writeBytes(bytes, index & -4, encodeInteger(boundary, ByteOrder.LITTLE_ENDIAN));
        case 5 -> writeBytes(bytes, index, encodeInteger(boundary, ByteOrder.BIG_ENDIAN));
        case 6 -> writeBytes(bytes, index, encodeLongVarint(random));
        case 7, 8, 9 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        case 10, 11 -> bytes[index] += (byte) random.nextInt(-8, 9);
        default -> bytes[index] = (byte) random.nextInt();
      }
    } while (random.nextInt(3) == 0);
    return bytes;
  }

  /** Replacing a token with one of its kind more often passes the parser. */
  private static int findSimilarToken(List<String> tokens, int fromIndex, String token) {
    for (int index = fromIndex; index < tokens.size(); index++) {
      String candidate = tokens.get(index);
      if (!candidate.isEmpty()
          && Character.getType(candidate.charAt(0)) == Character.getType(token.charAt(0))) {
        return index;
      }
    }
    return fromIndex;
  }

  private static String repeatText(SplittableRandom random, String text) {
    int maxCount = MAX_REPEATED_LENGTH / (text.length() + 1);
    return text.repeat(Math.min(maxCount, random.nextInt(1 << random.nextInt(1, 17))));
  }

  private static byte[] encodeInteger(int value, ByteOrder order) {
    return ByteBuffer.allocate(Integer.BYTES).order(order).putInt(value).array();
  }

  private static byte[] encodeLongVarint(SplittableRandom random) {
    byte[] varint = new byte[random.nextInt(3, 6)];
    Arrays.fill(varint, (byte) 0xFE);
    varint[varint.length - 1] = (byte) random.nextInt(1, 16);
    return varint;
  }

  private static void writeBytes(byte[] bytes, int index, byte[] value) {
    System.arraycopy(value, 0, bytes, index, Math.min(value.length, bytes.length - index));
  }
}
