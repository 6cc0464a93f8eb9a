# Start-up time of a command

## Problem

The target for a CLI call is 400 ms. `cluster status` took about 800 ms, although only the invoked
command is given to picocli and the client uses `HttpURLConnection`. The request itself takes 9 ms.

All figures are medians of 7 with their range, on 8 pinned vCPUs of a 32-vCPU machine whose other
vCPUs were busy. Differences below 50 ms are noise.

## Options

| JVM alone, without the launcher script | ms |
| --- | --- |
| `java -version`: the floor | 41 (38-43) |
| No cache | 792 (606-851) |
| AppCDS. With our module options it also printed an error on stdout | 525 (436-561) |
| Ahead-of-time cache | 467 (408-588); repeated: 445 (403-505) |
| The same without the module options | 425 (357-493) |
| The same with a fixed archive address | 460 (425-504) |
| The same with picocli first on the class path | 437 (408-491) |
| and without picocli's search for Groovy | 432 (348-478) |
| and without class linking | 487 (387-556) |
| and with only the client's jars on the class path | 401 (372-438) |
| and with a fixed address and C1 only | 373 (346-439); another trial of C1 gained nothing |

Commit f9fb4a1 keeps the ahead-of-time cache and the two picocli changes. The JVM runs old classes
from a stale cache, so the cache's name includes a checksum of the jars' listing. C1 would slow
`generate` and `feed send`, which also need the long class path.

A class-loading log of a 484 ms call shows where the rest goes: 117 ms before `main`, 140 ms in
picocli, 80 ms in Jackson and 43 ms searching the jars for a URL handler. I had expected picocli to be
cached, but 169 of its classes were loaded from the jar, presumably because their bytecode version is
too old. Jackson and the URL handler now load on two other threads meanwhile; that gain was not
measured by itself.

Through `bin/fenceline`, three trials then gave 470, 548 and 520 ms at load averages of 45 to 49.

## Caching picocli, and compiling less

The guess about picocli was right. After `ClassVersionUpgrade` gave its classes stack maps (ee55c7f),
none was loaded from the jar, and its position on the class path no longer mattered. A call still used
1.7 s of CPU in 0.47 s, so the compilers were next: the cache also holds the training's profiles, which
make the JVM compile eagerly.

`cluster status` through `bin/fenceline`, run alternately on 24 shared vCPUs:

| Trial | Variant | Wall ms | CPU ms |
| --- | --- | --- | --- |
| 9 calls, load average 60 | picocli as published | 558 (497-885) | 1,888 |
| | picocli upgraded | 465 (395-496) | 1,692 |
| | a later build of the same | 481 (430-515) | 1,672 |
| | and C1 only | 493 (386-531) | 1,329 |
| 7 calls, load average 30 | picocli upgraded | 470 (378-640) | 1,645 |
| | and no replay of the profiles | 408 (346-459) | 1,274 |
| | and a fixed archive address | 447 (372-503) | 1,343 |
| | and C1 only | 374 (345-451) | 1,007 |
| | the script and a JVM that maps the cache and exits: the floor | 147 (106-167) | 263 |

The launcher keeps the upgrade, turns the replay off, and uses C1 only for commands that transfer
little data. The fixed address again gained nothing. Of what remains, about 100 ms pass between
picocli's initialization and the end of its first `CommandLine` constructor.

## Halving it again

A profile of `run` had 1,030 CPU-ms: 54% in C1's threads, 27% in the main thread and 18% in the two preloading threads.
I had taken C1 for cheap. With one compiler thread for each few cores it compiled a long queue that the process never used,
and its threads contended for their queue's lock.

`run` of a tiny flow on 32 shared vCPUs, alternating, as medians of 11 or 15. Rows compare only within a trial.

| Trial | Variant | Wall ms | CPU ms |
| --- | --- | --- | --- |
| load average 30 | the launcher as above | 339 | 848 |
| | the JVM alone, with only the client's jars | 303 | 747 |
| | and without the module options, and a cache without profiles | 320 | 778 |
| | and reflection through the JVM instead of method handles | 329 | 761 |
| | and a larger metaspace and young generation | 300 | 766 |
| | or one compiler thread | 242 | 478 |
| | or no compiler | 345 | 493 |
| | or two threads and five times the thresholds | 275 | 455 |
| | and a fixed archive address; and huge pages | 264; 277 | 440; 453 |
| load average 13 | the launcher as above | 258 | 709 |
| | short class path, one compiler thread, three preloading threads, fewer forks in the script | 158 | 412 |
| | the same with C2 | 184 | 560 |
| | the same with three times the thresholds | 165 | 399 |
| load average 25 | the launcher as above | 334 | 786 |
| | the second row of the last trial | 188 | 474 |
| | and `RecordInstantiator`, and TLS in the training (ec1382b4) | 159 | 391 |
| `runs list` over TLS, load average 80 | the launcher as above | 1,231 | 1,450 |
| | the second row of the second trial | 874 | 1,034 |
| | ec1382b4 | 617 | 824 |
| load average 150 | ec1382b4 | 525 | 619 |
| | the same without `ClassVersionUpgrade`, which therefore stays | 687 | 735 |

The class path matters because `URL` and the platform's logger search it for service providers, which opens all 110 jars.
Jackson calls a constructor through a method handle, and adapting one to the 26 parameters of `Run` took 40 ms after the
response had arrived. The script itself went from 18 to 10 ms in a release, and takes 11 more in a checkout, where it
looks for changed sources.

Of the 133 ms of the best call, about 45 pass before `main`, and about 60 are picocli's reflection, half of it the proxy
classes of annotations. Not built: a parser and a JSON binding of our own, for perhaps 50 ms, and a resident process that
the script talks to, which would need its own authentication, working directories and signals.
