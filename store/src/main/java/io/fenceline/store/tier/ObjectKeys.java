package io.fenceline.store.tier;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.tier.ObjectId;
import java.util.HexFormat;
import java.util.List;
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

  /** Omits the keys in the group's directory that no mover has written. */
  static List<ObjectId> parseKeys(GroupId groupId, String namespace, List<String> keys) {
    return keys.stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(key -> new ObjectId(groupId, namespace, HexFormat.fromHexDigitsToLong(key.group(1))))
        .toList();
  }
}
