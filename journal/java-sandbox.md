# Confining Java plug-ins

## Problem

A Java plug-in's process had the worker's files, secret and network, and only the bytecode check stood in its way. [Python functions](python-stage.md) already ran under bubblewrap.

## Design

`Bubblewrap` now builds both sandboxes. The Java one binds the JDK, two class path entries and the system's library directories, all read-only.

| choice | alternative | why |
|---|---|---|
| A node without a working sandbox runs the child unconfined, and warns | Refusing, as for Python | Plug-ins of 0.5.0 must keep working on macOS and in Docker's default profile. `FENCELINE_REQUIRE_SANDBOX` selects the refusal. Release 0.7.0 [reversed this](bugs/bug-java-plugins-run-unconfined-by-default.md) |
| One empty run decides that for the node's lifetime | Falling back whenever a start fails | A kill or a full process table would silently remove the barrier |
| The child installs its seccomp filter through the foreign function API | bubblewrap's `--seccomp` | That takes a file descriptor, which a Java parent cannot pass, and its filter would have to allow `execve` |
| Whole library directories | A list of files, as for Python | Each distribution's JDK links other libraries |
| No `/proc` | Mounting it | Containers that mask parts of it forbid that. The JDK's libraries are then found through `LD_LIBRARY_PATH` |

The first filter lacked `ioctl`, which `System.in` uses for reads of over 8 KiB, so small batches passed and large ones ended the process. With the final list, `strace` shows only two refused calls: `clone3`, after which glibc uses `clone`, and the naming of threads.

## Cost

Seven alternating pairs of processes on a shared machine, with Temurin 25 and an operator over 20 bars. A call's time is the child's CPU time over 4 million calls, after a warm-up. The results of all 14 had the same hash.

| | unconfined | confined |
|---|---|---|
| start and first call, elapsed | 44 to 76 ms | 143 to 180 ms |
| the same, CPU time | 60 to 100 ms | 250 to 320 ms |
| a call | 350 to 475 ns | 337 to 400 ns |

A worker keeps idle processes for two minutes, so the start is paid once for each concurrent task. The node's first call also waits for the empty run.

## What is left

- The filter exists only for x86-64. Other processors get the namespaces alone, and that was not run.
- Only Temurin was run. A JDK that needs files outside its directory and the library directories fails the empty run, and is then unconfined.
- `cluster status` does not show which nodes are unconfined. Only their logs do.
