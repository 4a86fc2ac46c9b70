# Controller commands and the cost of a poll

## Problem

The controller thread answers 10,000 polls a second for 1,000 nodes, with a target of 10 ms at p99,
and must turn one report into a committed epoch without waiting behind anything. Its commands go
through a log that may drop, delay or repeat them, across changes of leader.

## Commands

| Option | Assessment |
| --- | --- |
| A version for each log, many decisions in flight | Not built. Placement, registration and admin requests read many logs, so each would need its own conflict rule. |
| One command in flight, no-ops included | Not built. A failover would wait behind a no-op whenever one is in flight. |
| One revision for the whole state, one decision in flight, no-ops independent of it | Chosen. A second fault waits for at most one commit, and everything that arrives meanwhile shares the next command. A repeated command finds another revision and does nothing. |

The no-op interval was first 250 ms, to save Raft syncs. That was wrong: a node treats its leader as
unknown, and polls every controller, when its newest confirmed poll is 450 ms old, and that age is the
no-op interval plus two poll intervals. It is now 140 ms, which the 50 ms tick rounds to 150.

## Sweeps

A poll marks only the logs whose reports changed. Timeouts, deletions, retention and balance need a
look at every log, which was first one sweep a second. The guess was 2 ms for 1,024 logs.

Wall time inside `ControllerCore` with the test model's 1,000 nodes and 1,024 logs, 20 simulated
seconds, without sockets or Raft. One run each on a shared 32-core machine (load average 14 before,
64 after):

| | Poll p50 / p99 | Tick p50 / p99 / max | Longest tick after losing 30 nodes and the leader (two rounds) |
| --- | --- | --- | --- |
| One sweep a second | 3.0 / 7.2 µs | 0.5 / 62 / 94 ms | 207, 121 ms |
| A twentieth of the logs in each tick | 3.3 / 6.4 µs | 2.4 / 7.2 / 8.7 ms | 64, 55 ms |

The single sweep held the thread for about 6% of the time, so it alone decided the poll p99. The second row
also includes two smaller changes that were not timed separately: node loads are cached between
changes, and a log's size is no longer computed again for each candidate. Together polls and ticks take
under a tenth of a core.

What remains at this size: the tick that searches 1,000 nodes for about 90 spares, a status request
(30 to 37 ms), and creating 1,024 logs at once (about 0.5 s in a cold JVM).

## Restored controllers

A leader halts when a node knows a higher epoch. At first that halt had no end, which made a restore
from a lagging controller useless. The epochs in between are unknown, so the coverage rule has no
input. `adopt-node-state` therefore treats each reporting holder as an epoch of its own, so that all
of them must report after the fence. [controller-restore.md](controller-restore.md) continues this.

## Details behind docs/controllers.md (1.2.0)

### Admin requests

The leader alternates between operators' changes and its own, and answers queries and previews at once. A change is applied at most
once, and never if the same topic, log or node has changed since the command started. A preview prints a revision; with
`--revision`, the change also fails if another operator has changed its subject since. `chainlog cluster history` lists the last
1,000 changes with their credential ids, and the leader logs each one.

The leader submits a change only before its `--timeout`, and only after it has confirmed its majority since the request arrived. If it loses that majority
in the next moment, the change can commit later. A command that times out therefore says that its outcome is unknown, and prints `chainlog cluster cancel-change ID`.
That command gives the final answer once a leader runs: the change was applied, or it never will be. It fails after an adoption or 1,000 later changes.
`controller replace` cannot be cancelled; repeat it instead.

| Request | Waits until |
| --- | --- |
| `topic create` with the name of a deleted topic | Every node has learned of the deletion, or is declared lost or removed. Otherwise it is refused with the nodes' ids. |
| `topic set-retention` that raises or removes a limit | Half of the nodes have synced the change. The new limit is in force meanwhile. |

#### Polls

Two socket threads answer polls from a snapshot of the chain table, so no decision delays an answer. One core thread makes
all decisions. It gets a poll that may need one at once, and the others within 10 ms. From about 128 nodes on, a socket
thread reads at most every 2 ms, which saves CPU.

| A node polls | Interval |
| --- | --- |
| Normally | 100 ms |
| If it has no replica, or all have been idle for 2 s | 400 ms. The leader extends its poll timeouts by 300 ms, and its routes for other logs can be that much older. |
| While it knows no leader | All controllers, every 200 to 350 ms. The winner of an election notifies it at once. |

## Details behind docs/membership.md (1.2.0)

### Polls and commands

Each node polls the controller leader about every 100 ms with a report on each of its replicas, and
at once when something needs a decision. A node whose logs are all idle announces an interval of 400 ms, and the
additional time does not count as silence. The leader answers from memory with the part of the chain
table that changed after the node's version, and pushes every change to the nodes that act on it
as soon as it commits.

Only committed commands change the table. A command carries the changes of any number of logs and
applies only to the state revision that it was decided from, so a repeated or late command does
nothing. A no-op about every 150 ms confirms the leader's majority for all polls that arrived before
it. Commit offsets are recorded once a second. A new leader decides nothing before its first commit.

A process gets no table until its registration has committed. Incarnations are random, so an
unregistered process takes over a node id only when the registered one has closed its connection or
has been silent for 500 ms. If both keep polling for 3 s, the unregistered one is told to exit.

A new data directory, or a node that returns after it was declared lost, gets no role until half of the other nodes have synced a
[catalog](../docs/controllers.md#rebuild-the-table-from-the-nodes) that lists it. Restored controllers would otherwise not wait for it. While most nodes are down,
status names those to start or to declare lost. A node without replicas must also have synced a catalog itself.
