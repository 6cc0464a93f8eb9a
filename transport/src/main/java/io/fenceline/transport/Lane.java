package io.fenceline.transport;

/** One of a client's connections to a server. A frame waits only for those of its own lane. */
enum Lane {
  CONTROL(0),
  BULK(0),

  /**
   * Has its own memory budget at the server, and writer threads that share no carrier with
   * research.
   */
  LIVE(0),

  /**
   * Many full TCP windows would queue in front of the host's other traffic. This one still allows
   * about 100 MB/s from each peer at a round trip of 1 ms.
   */
  BACKGROUND(128 << 10);

  /** The socket's receive buffer, which bounds the replies' bytes in flight; 0 lets it grow. */
  final int receiveBufferByteCount;

  Lane(int receiveBufferByteCount) {
    this.receiveBufferByteCount = receiveBufferByteCount;
  }

  static Lane selectLane(Request<?> request) {
    if (request.isLive()) {
      return LIVE;
    }
    return request.isBackground() ? BACKGROUND : request.isBulk() ? BULK : CONTROL;
  }
}
