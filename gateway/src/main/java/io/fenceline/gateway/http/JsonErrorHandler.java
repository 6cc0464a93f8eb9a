package io.fenceline.gateway.http;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Answers with the API's error object where Jetty refuses a request before it reaches a route. */
final class JsonErrorHandler implements Request.Handler {
  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    ErrorResponse error =
        describeError(response.getStatus(), request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Endpoint.JSON_MEDIA_TYPE);
    Content.Sink.write(response, true, Codec.toJson(error), callback);
    return true;
  }

  private static ErrorResponse describeError(int status, Object reason) {
    if (status == HttpStatus.URI_TOO_LONG_414
        || status == HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431) {
      return ErrorResponse.of(
          ErrorCode.LIMIT_EXCEEDED,
          "The URL and headers exceed the limit of %d bytes"
              .formatted(Endpoint.MAX_TARGET_BYTE_COUNT));
    }
    return HttpStatus.isClientError(status)
        ? ErrorResponse.of(ErrorCode.INVALID_ARGUMENT, "Invalid HTTP request: " + reason)
        : ErrorResponse.of(ErrorCode.UNAVAILABLE, HttpStatus.getMessage(status));
  }
}
