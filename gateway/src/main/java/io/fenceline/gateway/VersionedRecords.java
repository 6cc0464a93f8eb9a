package io.fenceline.gateway;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.VersionedValues;

/** Encodes what a gateway stores in the catalog and the gate. See docs/formats/gateway.md. */
public final class VersionedRecords {
  private VersionedRecords() {}

  /** Creates a registry entry, and returns false if its key exists. */
  public static boolean putIfAbsent(
      CatalogClient catalog, String namespace, String key, Record value) {
    return compareAndSet(catalog, namespace, key, value, RegistryEntry.ABSENT);
  }

  /** Writes a registry entry, and returns false if it does not have {@code expectedVersion}. */
  public static boolean compareAndSet(
      CatalogClient catalog, String namespace, String key, Record value, long expectedVersion) {
    return tryCommand(catalog, createPut(namespace, key, value, expectedVersion));
  }

  public static PutEntry createPut(
      String namespace, String key, Record value, long expectedVersion) {
    return new PutEntry(
        namespace, key, encode(value), expectedVersion, CatalogClient.createRequestId());
  }

  /** Returns false if {@code command} conflicts with the stored entries. */
  public static boolean tryCommand(CatalogClient catalog, CatalogRequest<?> command) {
    try {
      catalog.call(command);
      return true;
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  public static byte[] encode(Record value) {
    return VersionedValues.encode(value);
  }

  public static <T extends Record> T decode(byte[] bytes, Class<T> type) {
    return VersionedValues.decode(bytes, type);
  }
}
