package io.fenceline.protocol.catalog;

import io.fenceline.protocol.cluster.RequestToken;

/**
 * A command of a user's request. The reply is the encoded reply of {@code command}.
 *
 * <p>If a later request has changed its target, it fails with {@code OUT_OF_ORDER}, and may be sent
 * again with a newer {@link RequestToken#checkTime}, or with {@code CANCELLED}, and only the client
 * may repeat it.
 */
public record FencedCatalogCommand(CatalogCommand command, RequestToken token)
    implements CatalogRequest<byte[]> {}
