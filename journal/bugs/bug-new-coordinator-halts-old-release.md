# An upgraded coordinator halted an older release

The operator tester, a model, saw a new coordinator join a 0.3.0 cluster and halt the others with its log entries. The handshake had kept version 3 although the messages had changed. It now has version 4, and the reproduction script passes. `HandshakeTest` expects a refusal of each earlier version.
