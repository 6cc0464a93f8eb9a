# Running the test suite in parallel

## The problem

CI took 25 minutes on 32 cores, and no command ran less than everything. The stages ran one after another. All integration tests are in the last module but one, so they waited for Error Prone and the unit tests of every other module, and then ran in 4 JVMs.

The first measurements used 16 cores at a load average of 40 to 130, part of it from other work. So the wall times are too long, and the CPU times are the better guide.

| part | wall time | CPU time |
|---|---|---|
| 77 integration classes, in 8 JVMs | 16 minutes; the classes add up to 5,850 s | 8,700 s |
| unit tests, with 3 Maven threads | 6.7 minutes | not measured |
| Python tests | 10 minutes, of which the console's take 3.2 | not measured |
| 8 scripts of known bugs, 6 at a time | 2.1 minutes | not measured |
| build without linters | 30 s | 46 s |

The integration tests alone need 4.5 minutes of 32 cores. The other stages fit beside them.

## The design

`bin/test` builds once without linters, and then runs six stages at once.

- **Two Maven processes test one build.** The `prebuilt` profile turns off compilation and resources, so neither can replace a class that the other's tests use. Surefire stays, because its reports and closing lines are what tools read.
- **Error Prone compiles into another directory.** That takes it off the critical path. It also cannot skip a module that `-Dquick` has already compiled.
- **The longest classes start first.** Surefire's `balanced` order reads a statistics file, which `bin/test` writes from a committed list, so that a fresh clone has it too. In the file system's order, the longest class (453 s) started after more than half of the run.
- **Each stage has its own session.** Linux divides the CPU between sessions first, and the launcher gives each node one. In the first trial, at a load average of 110 to 190, the stages shared a session, and the unit tests had not finished `engine` after 18 minutes. The gain was not measured by itself.
- **`--fail-never`** lets the modules after a failed one run. `--fail-at-end` skips them, and `maven.test.failure.ignore` reports a successful build.
- **One integration JVM for 3 cores.** A class used 1.5 cores on average under load. Fault tests have real deadlines, so the rest is slack.

## Cheaper nodes

A new node loads 6,000 to 12,500 classes. Each row is one start of 3 coordinators, a store, a gateway and a worker, with only the C1 compiler. The figures are CPU seconds until the cluster is ready.

| variant | coordinator | store | gateway | worker | all six |
|---|---|---|---|---|---|
| control, which also wrote the class lists | 3.2 | 1.9 | 3.8 | 2.5 | 17.7 |
| class data archive (chosen) | 2.0 | 1.3 | 2.5 | 1.8 | 11.7 |
| and the JVM's default compilation thresholds | 1.9 | 1.2 | 2.3 | 1.2 | 10.4 |

The archive costs a cluster's start and 13 CPU seconds for each run of the suite. It cannot hold classes from directories, so the test nodes run the launcher's jars. A single test that Maven starts uses neither. The thresholds were left as in production, because they gain little.

## The result

`.ci/run` ran once from a fresh clone of 3b6141d7 on 32 cores, which other work also used. The load average was 90 to 170. `bin/test` took 563 s, after 14 s of installation from a local package cache.

| stage | seconds |
|---|---|
| build, and then the archive | 33 and 15 |
| unit tests | 515 |
| 642 integration tests | 496 |
| Java linters | 357 |
| Python tests, and the console's | 347 and 173 |
| other linters | 14 |

We expected the integration tests to end last. The unit tests did, probably because Maven tests a module only after those that it depends on. Four cases of `HostCacheIT` failed, so the scripts of the known bugs did not run. That test assumed that the nodes have its own implementation version, which only classes in jars have.

## What was not done

- **Sharing clusters between API classes.** We expected this to be the largest gain. But each such class already has one cluster for all its methods. The setup and teardown of those 12 classes, with their imports, took 104 of the 5,850 s. Sharing would save under 2%, and would make tests that list all users, datasets or runs depend on their order.
- **Splitting the longest classes.** The longest took 419 s of its stage's 496 s, so no class decides the total yet. With more JVMs, `DisasterRecoveryIT`, `ObjectStoreIT` and `GatewayHeapIT` would.
- **Fewer seeds in a module's run.** The slowest module, `engine`, took 109 s in 4 JVMs with all its seeds, including compilation.

## Tests that need a share of the CPU

`StorageLimitsIT` and `FaultTrialIT` had failed at a load average of about 300. They ran on 4 cores beside busy loops, each in its own session, so that a node got at most an equal share.

| Load | `StorageLimitsIT`'s longest method (limit 180 s) | `FaultTrialIT` |
|---|---|---|
| CI on 32 cores | 33 s | 97 s |
| 4 loops for the first 2 to 3 minutes | | 175 and 149 s |
| 4 loops | | Stopped after 500 s. The load's setup took 6 minutes, before any fault |
| 16 loops, and both classes at once | 154 s | The setup's import had no answer within 4 minutes, before any fault |

We looked for a stall or a retry without end, and found neither. `StorageLimitsIT`'s 40 imports took about 2 s each, evenly. In `FaultTrialIT`, the one gateway is short of CPU time: it used half a core, and read 42,000 rows in 8 s instead of 0.2 s. The clients repeat a request after 4 s, which adds to that. A third of its 307 samples were SHA-256, probably because test nodes have only the C1 compiler. The original failure's missed deadline did not repeat, and its logs were not kept. No limit was changed.
