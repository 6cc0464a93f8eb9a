# A misread page of a mapped file can go unnoticed

Open. Found by reading; see [Trusting mapped files](../mapped-files.md). It was not reproduced.

It needs a disk that returns wrong bytes without an error and then the right ones, and the kernel must evict the page between a worker's use of a segment and the check that follows it. A disk that stays wrong is caught. No check of a mapping can close this gap, because the check and the use are separate reads. Only a copy in anonymous memory can, which the kernel cannot reclaim, so the workers' caches would have to fit in memory.

`results verify` finds such a window. A file system that checksums data, such as ZFS or Btrfs, turns the misread into an error.
