# Latency metrics, reader lag and alerts

Release 1.0.0 exported only state that existed anyway. An operator could not see a latency, a refusal or a certificate that
was about to expire, and `ChainlogLogWaiting` never fired while the controller leader changed every 30 s.
The rejected options below were judged by reading, not built.

## Append latency

| Option | Result |
| --- | --- |
| A library histogram, observed for each append | Two clock reads and atomic updates for each append, and a dependency in the pure core. |
| From a batch's seal to its commit | Omits the wait for admission and for the previous sync, which is where overload shows. |
| The oldest arrival for the whole batch | One bulk append that waited 1 s would count for every device in its batch. |
| **Groups of consecutive offsets with one arrival time** | Counts every entry, with two clock reads for each flush. A held append keeps its own time. |

## Reader lag

A subscription's offset disappears when its reader stops, which is the case to detect, so lag comes from checkpoints.
`CheckpointStore.listStatuses` holds all of them in memory and reads an entry for each position, which a node must not do on a
scrape. Each head of a checkpoint log scans its own logs in the background instead, with limits on memory and rate.

## Alerts on the leader's metrics

Dropping `instance` is not enough: a scrape can find no leader, the series then has a gap, and a gap restarts `for`.
`max_over_time` bridges the gap, but fires for a wait that one scrape saw. The recording rules take the present value
and fall back to the last one only while there is none.

## A wrong authority

Requiring a flag for a new authority would break the documented first `certificate create`. The output now says which case
occurred, and a running process refuses a `ca.crt` that shares no key with its present one. Refusing unrelated credential keys
in the same way would block their replacement after a leak, so they are refused only together with such a `ca.crt`.
