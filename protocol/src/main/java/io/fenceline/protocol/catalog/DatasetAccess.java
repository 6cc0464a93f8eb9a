package io.fenceline.protocol.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.List;

/**
 * Who may use a dataset, besides admins.
 *
 * @param writers may read and change its rows
 * @param readers may read it although it is private
 */
public record DatasetAccess(
    String name, String owner, List<String> writers, List<String> readers, boolean isPrivate) {
  public boolean canRead(String user) {
    return !isPrivate || canWrite(user) || readers.contains(user);
  }

  public boolean canWrite(String user) {
    return owner.equals(user) || writers.contains(user);
  }

  public void checkWriter(Author author) {
    if (!author.isAdmin() && !canWrite(author.user())) {
      throw createDenial(author.user(), "change", "");
    }
  }

  public void checkOwner(Author author) {
    if (!author.isAdmin() && !owner.equals(author.user())) {
      throw new FencelineException(
          ErrorCode.PERMISSION_DENIED,
          "Only its owner %s or an admin can change who may use dataset '%s'"
              .formatted(owner, name));
    }
  }

  public void checkReader(String user) {
    if (!canRead(user)) {
      throw createDenial(user, "read it or results computed from", " --read");
    }
  }

  private FencelineException createDenial(String user, String verb, String flag) {
    return new FencelineException(
        ErrorCode.PERMISSION_DENIED,
        "Dataset '%s' belongs to user %s, and user %s may not %s it. Its owner can allow that with `dataset grant %s %s%s`"
            .formatted(name, owner, user, verb, name, user, flag));
  }
}
