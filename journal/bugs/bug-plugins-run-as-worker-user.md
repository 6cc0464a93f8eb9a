# Plug-ins run as the worker's operating-system user

Open. Found by the journal or the manual. This is a missing second barrier, and no way past the first one, the bytecode check, is known.

Java 25 has no security manager, and an unprivileged process cannot start a child as another user. User namespaces are disabled on many hosts, and macOS has none, so a worker cannot rely on them. Confinement therefore has to come from the deployment: run the workers under their own user or in containers, and give `operator_author` only to trusted users.
