# Leads on storage that led to no change

- **A backup with a lost blob fails.** That is intended, because a backup has everything acknowledged. The earlier backup stays valid, and supplies the blob if it has it. With an object deleted from the bucket, a backup into the earlier one's directory succeeded, and one into a new directory failed and named the object.
- **A backup into a `noexec` mount** probably fails, because RocksDB's library is loaded from its work directory. No such mount was available, so this is not reproduced.
- **A failed on-seal run has no alert.** The manual promises one only for live streams.
- **`LogApplier` decodes up to 256 commands before it applies one.** By reading, commands with very wide schemas could exhaust a coordinator's heap during a replay. This is not reproduced.
- **Nodes trust only the first certificate in `ca.crt`.** By reading, that is so. The manual's renewal replaces the file and restarts all nodes together, so it never has two.
- **An imported dataset that a stream reads gets a silence warning.** By reading, the stream makes it live, and the manual promises that warning for every live dataset that is not sparse.
