# Plug-ins ran as the worker's operating-system user

- **Found by:** the journal or the manual. It was a missing second barrier, and no way past the first one, the bytecode check, is known.
- **Cause:** Java 25 has no security manager, and an unprivileged process cannot start a child as another user.
- **Fix:** The child runs under bubblewrap where the host allows it. See [Confining Java plug-ins](../java-sandbox.md).
- **Test:** `JavaSandboxTest.hidesTheFilesAndServersOfTheNode`.
