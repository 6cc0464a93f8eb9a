# A growing cluster gets a new identity

## Problem

A sole voter cannot tell a restart from the rollback of its volume. Five fixes had each added a detector: positions that
stores witness, a majority of those stores, the creation time of a file and the machine id, and branch ids. Each failed
for an image that contained the evidence too, and two bugs stayed open: a [rolled-back host served one of three
acknowledged rows](bugs/bug-recovered-host-image-leads-alone.md), and [an image halted the current
voter](bugs/bug-stale-sole-voter-halts-current-one.md).

The first entry had a proof that no fix exists. It assumed that the sole voter must serve after every restart, and that
clients are the same in both executions. Neither has to hold.

## Decision

An image must either wait for a node that knows of the growth, or be unable to talk to the grown cluster's nodes and clients.

1. A sole voter leads only after it has heard **every** coordinator of its `cluster.json`. Stores no longer count.
2. It stores the intersection of the lists with which it has started, its *witnesses*, and grows only by one of them. Every
   image has then listed the first new voter, whose log shows the growth.
3. A cluster of one coordinator has no witness. `cluster renew-identity` starts the intersection anew, from a list of several,
   under a new identity. The handshake compares the identity, the admin token is replaced, and a user's token counts
   only under the identity that issued it. So an earlier image refuses the clients, and the nodes refuse the image.
4. A sole voter never halts another. Only a peer with several voters, or a store that has seen several, shows that a
   sole voter lacks commits. An image of a sole voter has neither.

A forced recovery may add any coordinator until the survivor restarts, because its images wait for the lost ones. That
fails only if coordinators are started at all the lost addresses and none of them is added.

## Options

| Option | Outcome |
|---|---|
| Grow only by backup and restore | Not built. It also gives new secrets, but copies every blob and ends every stream, and would be needed after each forced recovery |
| Replace `cluster.secret` | Not built. Receipts in the logs of 0.3.0 are verified with it at each replay |
| Clients remember the last branch id and send it | Not built. A new CLI process and a plain HTTP caller remember nothing |
| Only rule 1 | It passes both scripts, but not an image whose `cluster.json` lists one coordinator |
| Rules 1 and 3 | An image could hear only drained coordinators, after the cluster had grown by others. Hence rule 2 |
| A new identity at the moment of `cluster add` | Not built. Running gateways and clients would have to learn it from a node that can be the image |
| A new identity for every growth from one voter | Not built. It would add a full restart to each forced recovery |
| Prefer the branch that has had several voters (2e5b0f38) | It needs another stored fact, and still guesses if both or neither have |

## What was deleted, and what stays

The stores' witnessed positions, their query, and `sole_voter_origin` are gone. Branch ids and `BranchGuard` stay. Logs of
0.5.0 contain them, they keep an intact node from following a fork, and they stop the image of a cluster that grew
under 0.4.0 or 0.5.0 and has not renewed its identity.

## What cannot be fixed

Take two executions. In one, a cluster of one coordinator stops and restarts. In the other, its volume is saved at
that stop, the cluster grows, all nodes stop, and the volume is rolled back. The host has the same bytes and no peer in both.
It must serve in the first, so in the second it serves **every request that is valid in the first**. Hence:

- An image serves a client that still has a token from before the renewal, until a current node contacts it. The grown
  cluster refuses that client, so no client works with both.
- After a growth under an earlier release, clients have such tokens until the operator renews the identity.

An image that includes the memory of a running sole voter does not start, so rule 1 does not stop it, and neither does
it stop one that is started with `--trust-disk`. A renewal separates both from the cluster. Without one, branch ids halt them at
the first contact. A witness that later loses its disk no longer shows the growth, which is the loss of a second disk.

## Cost

- Growing a cluster of one coordinator voids all tokens. It needed a restart before, too.
- A sole survivor that restarts while its configured peers are lost needs `--trust-disk`. Its stores used to suffice.
- If two sole voters have forked, neither exits. The one that starts waits for the other and logs why, and a store that has seen
  several voters halts a leader that lacks that branch.

## Evidence

Both scripts show their bug on 0.5.0 and pass unchanged now. `NodeReplacementIT`, `DisasterRecoveryIT`, `SoleVoterPolicyTest`,
`BranchStateTest` and `SocketTransportTest` replace them.
