# One declaration for each endpoint, and streams that cannot pass for complete

## Problem

An endpoint appears in four places: the route, its access check, the client and the OpenAPI
description. Written separately they drift, and a route without a check is a hole.

## Options

These were compared by reasoning only; the first two were not built.

| Option | Verdict |
| --- | --- |
| Javalin's OpenAPI annotations | The available plug-in is for Javalin 6, and annotations are a second description that nothing holds to the handler |
| Write OpenAPI, generate both sides | Adds a generator, and describes streams poorly |
| One `Endpoint` constant: path, permission, summary, two record types | Chosen. A route cannot be registered without a permission, and the rest is derived |

`AccessControlIT` walks the served description with every role, and `HttpApiIT` checks real responses
and the manual's table against it. On its first day that test twice caught endpoints without a row.

## What fails silently unless it is handled

- Javalin ends a response normally when a handler throws, so a truncated CSV would be a valid one.
  The dispatcher closes the socket instead, and forces chunked encoding for `Connection: close`.
- Closing a chunked upload sends its last chunk, so a failed upload must disconnect instead.
- `HttpURLConnection` has no write timeout: a paused gateway would block a large feed batch for ever.
  A watchdog disconnects. My first version assumed that the blocked write then throws; the test got
  a `NullPointerException` from the later `close`, so the timer now throws itself.
- A misspelled `to` would select other windows, so unknown fields are refused.

## Subscriptions

A gateway keeps no subscriber state. Each subscription pulls pages from the gate on its own thread,
and the client holds the resume point, which is a window's end. A shared fan-out queue would save one
gate read for each subscriber and window, but needs a policy for slow readers; pulling needs none.
Subscribers share only the read of a new blob. The cost of thousands of subscribers is not measured.

Two things must be pinned in the first event, or a resume is wrong: `name@latest`, and the default
start, which a newer live run would move.

## Flow versions and users on a compare-and-set registry

One record with all of a name's versions grows quadratically under sweeps. Instead version n is its
own entry, created only if absent by a gateway that has seen 1 to n - 1. That takes one write, which
overlaps the run's computation, and 20 concurrent submissions of 10 definitions through 2 gateways
give 10 versions.

A cache for each token would let invalid tokens cause one catalog read each. A gateway instead copies
the whole user table, one load at a time. It accepts from a copy up to 2 s old and refuses only from
a fresh one, so a new token works at once.
