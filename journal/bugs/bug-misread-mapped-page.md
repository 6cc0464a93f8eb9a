# A misread page of a mapped file can go unnoticed

Open. Found by reading; see [Trusting mapped files](../mapped-files.md). It was reproduced on a `MappedCopy`, and not in a cluster: in `known-bugs/misread-mapped-page`, a direct write zeroes a page and a read sees the zero. A second direct write restores the page, and `verifyContent` then passes.

It needs a disk that returns wrong bytes without an error and then the right ones, and the kernel must evict the page between a worker's use of a segment and the check that follows it. A disk that stays wrong is caught. No check of a mapping can close this gap, because the check and the use are separate reads. Only a copy in anonymous memory can, which the kernel cannot reclaim, so the workers' caches would have to fit in memory.

`results verify` finds such a window. A file system that checksums data, such as ZFS or Btrfs, turns the misread into an error.

Only three uses map files on a disk: the segments for which a worker's host cache has no room, an import's temporary blocks, and the spilled segments of a gateway's large reads. These fixes were considered, and none was built:

| Option | Obstacle |
|---|---|
| Copy a worker's segment into native memory at each load, and check the copy | Only a garbage collection frees such a copy, and a scan beyond their limit fails with `DISK_FULL` |
| Repeat a use during which the process had a major page fault | The count is the whole process's, so under memory pressure no use would finish |
| Keep a second, populated mapping, whose `pagemap` shows any eviction | An eviction before a use is harmless, so it needs a call at each use's start. An import's blocks are meant to be evicted |
| Fail a check that itself has to read a page from the disk | It would pass the script, but not close the gap: the same use, or another thread, can have read the page again before the check. It would also fail intact copies under memory pressure |
| Lock the pages during a use | `RLIMIT_MEMLOCK` is commonly 8 MiB |
| Read each column range with `pread` into a pooled buffer, under its own checksum | This is exact, and is the one to build. It changes how scans and merges address their input |
