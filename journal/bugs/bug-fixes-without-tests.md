# Three fixes had no test

Found by a model that reviewed the commits. Each test below failed with its fix disabled.

| Commit | Test |
|---|---|
| e548eaf3, the thread priority of retries | `TaskThreadsTest`, `BlockPriorityTest` |
| 5d2feb42, a connection for long runs' blocks | `SocketTransportTest.bulkRequestDoesNotWaitBehindBackgroundRequest` |
| 126af255, the catalog's load when workers start | `NodeDirectoryTest`, `LiveDatasetTest.reusesALargeManifestPageUntilTheNextAppend` |

The race in `ScratchSpace.verifyBlocks` has had `ScratchSpaceTest` since de274311. The unreliable `waitsWhenAllDisksAreSlow`, now in `BlobStagerTest`, has used a scripted transport since 0b575869.
