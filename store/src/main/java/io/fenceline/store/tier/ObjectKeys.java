package io.fenceline.store.tier;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.tier.ObjectId;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of objects, as specified in docs/formats/object-store.md. */
final class ObjectKeys {
  private static final String EXTENSION = ".pack1";
  private static final Pattern KEY =
      Pattern.compile("[^/]+/([0-9a-f]{16})" + Pattern.quote(EXTENSION));

  private ObjectKeys() {}

  static String formatDirectory(GroupId groupId, String namespace) {
    return groupId + "-" + namespace + "/";
  }

  static String formatKey(ObjectId objectId) {
    return formatDirectory(objectId.groupId(), objectId.namespace())
        + HexFormat.of().toHexDigits(objectId.fenceToken())
        + EXTENSION;
  }

  static String formatOwnerKey(GroupId groupId, String namespace) {
    return "owners/" + groupId + "-" + namespace;
  }

  static boolean isObjectKey(String key) {
    return KEY.matcher(key).matches();
  }

  /** Returns nothing for a key in the group's directory that no mover has written. */
  static Optional<ObjectId> parseKey(GroupId groupId, String namespace, String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new ObjectId(groupId, namespace, HexFormat.fromHexDigitsToLong(matcher.group(1))))
        : Optional.empty();
  }
}
