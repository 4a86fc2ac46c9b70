# A restart of the controllers while nodes are down

## Problem

The fix of [K1](bugs/K1.md) halted the leader after most controllers had restarted, until every node had polled. On real processes, one dead node
without any role then stopped appends and reads of all logs. The only exit was `declare-lost`, which is false for a failed power supply.
Among 300 nodes, one is always dead.

The wait had a reason: a snapshot of the controllers looks like a power loss, and any node may have been recruited in the lost decisions.

## Options

None but the last was built, so the others have no measurements.

| Option | Assessment |
| --- | --- |
| A timeout, or a majority of polls alone | Reopens K1: a minority can continue a log. The mutation `verify-log-without-its-members` shows it. |
| Mark a node as absent, in a catalog that half of the nodes sync | Covers only a node that died before the outage. |
| List each log's members and designated spares in the catalog, and recruit others after it has propagated | A failover without a designated spare waits for 150 disks, and cannot happen while most nodes are down. A dead spare stops the logs that it was designated for. |
| Wait for the catalog only if a chain cannot commit without the recruit | The same delay for every failover of a chain of two. |
| Let the chain itself be the evidence | Chosen. |

## The first rule

The first epoch that commits in a lost history almost always contains a member of the last active one, because that member is its head. It has
synced the epoch's marker. If all members in the table report an intact replica without a later epoch, no later epoch has committed. That needs no
new state and no wait in a failover. Standbys and former members are not needed, and dead nodes need no marking.

Two cases have no such member: a recruit that has the marker becomes head before its predecessor has synced it, and a recovery
starts from learners. Such an epoch waits until half of the nodes have stored a catalog from after the log gained that node (`SuccessionRule`).
The catalog need not list chains: its version alone contradicts an earlier table. The halt therefore needs most catalogs, which joins and raised
retention limits already relied on.

A member's disk can be rolled back too. Every node therefore stores its catalog 0.5 s after any chain has gained a member (`MembershipPublisher`).
Changing the catalog in the failover's own command would have put a catalog sync beside the marker's, on the same disks. In the simulator, a standby replaced a
crashed member in 4 or 5 ms, with equal values in all 20 runs with and without both rules. The cost of those writes on 300 real nodes was not measured.

A leader of release 1.1.0 follows neither rule, so the halt ends early only at cluster version 4.

## The second rule: learners are the designated spares

The first rule left `snapshot-and-dead-recruit`. A recruit could commit while only its own chain knew of it: for up to 1.5 s in a healthy cluster, and for ever while most nodes were down.
A rollback of the controllers and of that chain's other members then lost it, although most nodes had kept their catalogs, which is all that release 1.1.0 assumed.

| Option | Assessment |
| --- | --- |
| A list of idle spares for each log in the catalog | A dead idle node then stops the logs that list it: with five nodes and one log, every second dead spare. It also constrains the planners, and the list must change at some time, which needs the catalog anyway. |
| Every recruit waits for a catalog, standbys too | No standby is awaited after a restart, but each failover needs two epochs and a write on every node. |
| Larger quorums, so that a rollback of any two nodes is noticed | Below seven nodes, either no restart ends without every node, or no chain is repaired while two are down. |
| **A node joins once half of the nodes have a catalog from after its listing as a learner, and a restart waits for the listed learners** | Chosen. It replaces the first rule, and adds no replicated state. |

Let the rolled-back table be T, and let a lost epoch have the member S. Either S has been listed without a break since T, so the halt waits for S, and this holds for all members of
that epoch, one of which has kept its marker. Or half of the nodes have synced a catalog after T, and one of them is among the most that run with their latest catalogs.

A standby was listed long ago, so it joins in the failover's epoch as before. Any other recruit waits for one command and one sync on half of the nodes. The number of catalog writes is as before,
because the write moved from after the join to before it. While most nodes are down, a chain gains no such member, and a [dead standby](#a-dead-standby) can stop its log after a restart until `log resume`.
Neither cost was measured on real processes.

The first version kept the interval of 5 ms a node between writes, and 30 failures among 1,000 model nodes then took over 3 s to repair. A short chain now waits only for the previous write.

## What no design can keep

Take a chain of A, B and C, and a node S without a role at the time of a snapshot. Later A dies and S replaces it, after any protocol whatever. Then every other server returns to the snapshot, and S stays down.
Each running disk now equals that of a run in which the power failed at the time of the snapshot, and S died in it. The controllers must act equally in both runs.
So one of three is given up: the resumption without a dead node that has no role, the recruitment of nodes that had no role, or the entries in the first run.

Release 1.1.0 gave up the first. A review took designated spares for a way to keep all three, and that was wrong: they only give S a role, and the argument applies to the first node outside the list.
The third is given up only if at least half of the nodes are down or rolled back. `controller restore` still waits for every node.
`PartialResumptionTest.noticesRollbackOfAllRunningNodes` is the expected failure.

A new topic waits for the same catalog before its first append; see [rolled-back-topic-name](bugs/rolled-back-topic-name.md).

## A dead standby

The second rule made a restart wait for every standby. That is needed only if a member has restarted too.

**Members that have kept running suffice.** Take the first lost epoch that commits. Its head continues a log that a source of T has extended by a later marker, or the controllers chose it from the
report of a source in a later fenced epoch. Either way a source has learned an epoch after T. A process keeps that in memory, and its polls show it as a later epoch, a later table version or a missing replica.
If every source is still the process that T names, and none shows it, no later epoch has committed. The log's own record decides, because a node's record can name a process that registered after the halt.

**Otherwise the wait is needed.** Take the members A, B and C and the standby S, in a snapshot of the controllers and of C.

1. The controllers and C lose power, and S dies. A and B were cut off.
2. A and B are cut off, S joins C, and the two acknowledge entries. Then S dies, and the controllers and C return to the snapshot.

A failover to a standby waits for no catalog, so in the second run no other disk need have changed, and both runs give equal polls. A resumption from A, B and C then assigns those offsets again,
which is K1 together with K3, although all nodes but one have their latest disks. Two scenarios of `ControllerRestartScenarioTest` are such runs, and fail under the mutation `verify-log-without-its-standby`.

| Option for that case | Assessment |
| --- | --- |
| Resume, and write a catalog soon after a standby has joined | Loses acknowledged entries in the interval, which is unbounded while most nodes are down. |
| The failover waits until half of the nodes have synced a catalog | Safe, but every failover pays for 150 disks, to save one command after a power loss. |
| **Wait, until `log resume`** | Chosen. A node that died earlier is no standby any more, so only one that dies in the outage matters. The logs of which it is a member need the same command. |

## A log whose member is down

It stays frozen, so that any later epoch on the returning member still shows as a conflict. If all members have restarted, [K3](bugs/K3.md) makes it wait anyway.
Both waits guard against an old disk, so `log resume` states that there is none. The first plan dropped the absent members from the recorded epochs. That cannot
help a sole member, and would have made every log look like one. The command names the longest running process in those epochs instead, so the trust ends with that process.

## Epochs without a clock

The skip of a cold start came from the leader's own clock, before any poll. With a clock one hour slow, a leader issued an epoch of the lost history again.

| Option | Assessment |
| --- | --- |
| A history id in every epoch marker | Changes the storage format and every comparison of positions. The leadership ids in the catalog already identify a node's history. |
| A random skip | Either history could rank higher, and Kafka clients ignore a lower leader epoch. |
| A fixed skip of 2,048 at the end of the halt, plus the cluster time since the table was recorded | Chosen. Nodes store their catalog at each election and every 1,024 epochs of a log, so a replica without a revealing catalog is within the fixed part. |

Two restores of one backup still get different epochs only from the cluster time, or at random if that has not advanced. Their nodes are kept apart by their catalogs.
The history id that each halt draws names archive objects.

## What went wrong on the way

- A fence took the next epoch without the skip. A scenario then published a lost running epoch's number as a fenced one. Fences now skip too.
- An adoption refused a returning node whose history the table had left, which is every node with evidence after an early end of the halt. It now accepts an unverified node unless its catalog deletes a resumed topic.
- The halt's gap suspended age limits ([t13-1](bugs/t13-1.md)). A log that waited after the halt would have expired unread, so its own wait now counts.
- Two of the first 300 random runs left two hosts whose clocks disagreed, for which a restarted head waits. The check keeps three.

## Details behind docs/controllers.md (1.2.0)

### After most controllers restart

A controller cannot tell a power loss from a snapshot of its disk. A new leader therefore trusts its log only if most controllers have
followed another leader since they started, or learned from such a majority at their start; an election waits up to 2 s for that.
Otherwise it halts, and compares its table with the nodes.

| The polls show | What happens | Operator's part |
| --- | --- | --- |
| Half of the nodes or fewer with their catalog | All logs wait. | Start nodes. If their disks are gone, declare them lost, and status names the adoption. |
| Most nodes, and no further one for 2 s | The halt ends. Failover, retention and admin commands work again. | None |
| A member of a log is down, or a standby or other learner is down and a member has restarted, or a member has lost the end of its replica while any node is down | That log waits, and its record stays unchanged. | Start the node, or run `chainlog log resume --all`, and again with `--yes` |
| A node knows a later decision, at any time | The table is from a snapshot, and the leader halts. | [Rebuild the table](../docs/controllers.md#rebuild-the-table-from-the-nodes) |

`log resume` states that no disk was restored or has lost synced writes. It gives up no node: one that returns catches up as usual.
**After a restore from snapshots, do not use it, and start every node before the controllers.**

A node becomes a member only after half of the nodes have synced a catalog from after it became a learner of that log. A rolled-back leader
therefore either hears of that catalog, or knows the learner. A new topic likewise accepts appends only after half of the nodes have synced it.
Until an upgrade from 1.1.0 is finalized, the halt lasts until every node has polled or is declared lost.

## Details behind docs/membership.md (1.2.0)

### Recovery

**The coverage rule** (`CoverageRule`). Each epoch from the last one known to be active to the current
one needs a report from one member with the incarnation named in it, or from all its members,
because any number of restarted disks may be older than they look. A restarted member that discarded a damaged suffix does not suffice.
Fewer restarted members are enough only when every other node of those epochs has reported, has come back with an empty disk or was declared lost.
A single restarted member is never enough, because nothing shows whether its disk is old. The highest reported position must
reach the recorded commit offset.

A [rebuilt replica](../docs/storage-format.md#rebuilding-a-lost-checkpoint) gives no report, but its commit offset counts like the recorded one.

A replica at that position becomes head, whatever ranges it lacks, if it has each client's highest request id. It waits for
the longest lease first. If there is none, the highest replica becomes the reference: other holders align with it as
learners, and it copies from them, until one qualifies. If the last epoch never became active and the only candidate has
recently caused a fence, it is the reference for up to 500 ms, so that another replica can align with it and become head.

A last working member that reaches neither a restarted member nor a spare is fenced too. The restarted member then leads, if it has
committed everything that the other one holds, even if a standby has replaced it in an epoch that never became active.

| `chainlog cluster status` says | What ends the wait |
| --- | --- |
| `epoch E is not covered without a report from N` | Start N, or state that no disk is old: `chainlog log resume`. If its disk is gone: `chainlog node declare-lost N`. Of a running node, that gives up only its earlier directories. |
| `N may know a later epoch` | The same; see [controllers](../docs/controllers.md#after-most-controllers-restart). |
| `only the restarted disk of N is left` | `chainlog log resume` if it has all its synced writes, and otherwise `chainlog log accept-data-loss`, which leaves a [gap](../docs/membership.md#gaps). |
| `no member polls the controller` | Start the members, or declare them lost. |
| `no intact replica of epoch E is left` | `chainlog log accept-data-loss`. If every running node has a `DIVERGED` replica, first delete one. |
| `the longest replica ends at offset X, below the commit offset Y` | Start a missing node, or `chainlog log accept-data-loss`. |
| `no node that is up has an intact copy of offsets X to Y`, `... all request ids of the removed offsets` | Start a holder, or `chainlog log accept-data-loss`; see below. |
| `fewer than 2 members are ready`, `N failed: ...` | Start or add a node. |
| A replica is `DIVERGED` | It holds entries that an accepted data loss, an adoption or a restore gave up. It joins no chain and stays on its disk until `chainlog log delete-replica`. |
| The controller has halted | See below. |

A leader that hears of a higher epoch or table version than it holds stops deciding, and heads stop
admitting appends 3 s later. So does a restored one; see [controllers](../docs/controllers.md#restore-a-lost-majority).
