# A node's port was taken before it started

- **Found by:** the fault campaign and the test suite.
- **Symptom:** A node exited with "Cannot listen", on hosts whose ephemeral ports begin at 16,384, and once in about 400 simultaneous starts of clusters.
- **Cause:** `PortAllocator` assumed that ephemeral ports begin at 32,768. It also released each port after probing it, seconds before the node bound it.
- **Fix:** It reads Linux's ephemeral range, and tries those ports last. It holds each chosen number as a UDP port, which the kernel gives to only one launcher and frees when that one exits. Its search begins at a port that advances with the clock, because a random start still collided once in about 110 starts of clusters beside many others. I infer that it chose the port of another cluster's restarting node; that was not traced. On a host whose ephemeral ports begin at 16,384, three quarters of the random starts had also fallen on the first port.
- **Test:** `PortAllocatorTest`.
- **Cost:** None. A stopped cluster reserves nothing, so another program can still take one of its ports. `cluster init` cannot see other hosts' ranges.
