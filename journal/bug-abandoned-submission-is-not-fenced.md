# An abandoned submission or change of a node can still take effect

Open.

- **Found by:** a developer, a model, by reading. It has not been reproduced, and has no script.
- **Cause:** These requests have only the check of the client's connection, and not the [catalog's fence](bug-paused-gateway-repeats-seal.md). A gateway can pause after that check, and a proxy can hide the disconnection.
- **Attempt:** None.
