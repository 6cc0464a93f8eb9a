package io.fenceline.transport;

import io.fenceline.transport.codec.CompactCodec;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeFactory;

/** The codecs of one request type, and of the reply type that it declares. */
record RequestCodecs(CompactCodec request, CompactCodec reply) {
  private static final TypeFactory TYPES = TypeFactory.createDefaultInstance();
  private static final ClassValue<RequestCodecs> CACHE =
      new ClassValue<>() {
        @Override
        protected RequestCodecs computeValue(Class<?> requestType) {
          JavaType replyType =
              TYPES.findTypeParameters(TYPES.constructType(requestType), Request.class)[0];
          return new RequestCodecs(CompactCodec.of(requestType), CompactCodec.of(replyType));
        }
      };

  static RequestCodecs of(Class<?> requestType) {
    return CACHE.get(requestType);
  }
}
