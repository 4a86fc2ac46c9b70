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

## The rule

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

## What no design can keep

Take a chain of A, B and C, and a spare S. A dies, and S replaces it. Then the controllers, B and C return to a snapshot, and A starts while S stays down.
Every running disk equals that after a power loss in which an idle S has died. One of three must be given up: the resumption in that power loss, the recruitment while no
third party runs, or the entries in the first case. Release 1.1.0 gave up the first. Now the guarantees list the third as an assumption, and `controller restore` still waits for every node.

A second reader noted that this case is inside the fault model, and that two safe designs exist. Keeping the wait and ending it with `log resume --all` needs an operator after every
power loss. Designated spares in the catalog need none, unless such a spare is the dead node, but cost what the table above says. The case is a known issue, `snapshot-and-dead-recruit`,
until designated spares have been built and measured. It has no test of its own.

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

## Not changed

A suspended age limit still needs an operator. Ending it by itself would delete the entries of a backup that was restored in place, which looks like an outage; see [cluster time](cluster-time.md).
