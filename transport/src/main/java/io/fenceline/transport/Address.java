package io.fenceline.transport;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A node's host and port. Its text form is {@code host:port}. */
public record Address(String host, int port) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex < 1 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid address '%s': expected HOST:PORT".formatted(text));
    }
    return new Address(text.substring(0, separatorIndex), Integer.parseInt(port));
  }

  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    InetAddress resolved = toSocketAddress().getAddress();
    return resolved != null && resolved.isLoopbackAddress();
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
