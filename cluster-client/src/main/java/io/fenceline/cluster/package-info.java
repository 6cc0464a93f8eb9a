/** What every node needs to call others: leaders, membership, placement and request fences. */
package io.fenceline.cluster;
