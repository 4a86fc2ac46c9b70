# Chains along a ring

## Problem

At 1,024 logs on 150 nodes, a machine's network is full at about 27,000 packets a second each way. A hash broke all ties of the placement, so that a node's 20 replicas had about 36 peers.
Messages share a write only if they have the same peer, so nearly each was a packet, and each peer has its own probes and leases ([many-logs.md](many-logs.md)).

## Options

The figures are computed for 150 nodes, 1,024 equal logs and chains of three. A head is three units of work and a follower one.

| | Random, as before | Groups of three | **One ring** | Three rings |
| --- | --- | --- | --- | --- |
| Successors of a node | 13 | 1 | 1 | 3 |
| Peers; with standbys | 36; 63 | 2; 8 | 4; 6 | 12; 18 |
| Distinct sets of members | 1,023 | 50 | 150 | 450 |
| A chain has no member left if 3 random nodes fail at once; if 8 do | 0.19%; 9.9% | 0.009%; 0.5% | 0.027%; 1.5% | 0.08%; 4.5% |
| Logs in such an event | 1 | 20 | 7 | 2 |
| Most heads that one survivor of a lost node gains | 1 | 4 | 4 | 2 |
| Its work, with standbys | +5% | +20% | +20% | +10% |
| Sources and targets of a repair without standbys | 36; 20 | 2; 3 | 4; 3 | 12; 9 |
| The duration of that repair, in copies of one log | 1 | 10 | 7 | 3 |

The expected number of lost logs in a simultaneous failure is the same in all four. For independent failures the order is reversed: two more nodes must fail during a repair,
which is as likely as the number of sets times the square of its duration. **Without standbys, one ring is thus about 7 times as likely to lose a chain that way as a random placement.**
With a standby the first failure leaves three whole copies, and the same factor grows while the probability itself falls by orders of magnitude.

Groups of three send no fewer packets than a ring, and have half its sources. Their standbys need a second successor. In a ring the standby is the tail's successor, so it adds no link.
Three rings halve the load after a failure, and triple the packets, which are the limit. They were not built.

| Where the structure is kept | Verdict |
| --- | --- |
| Copysets in the controllers' state | Rejected on paper: a new format, and rules for each change of the nodes. |
| Prefer the links that other chains have | Rejected on paper. With three sites, the first chains have opposite directions, and joining them needs second successors. |
| **An order that is a function of the nodes' ids and labels** | Chosen. An added node can shift one site against the others, and later chains then follow a second ring. |

The ring is used from 6 replicas a node, so 64 logs on 80 nodes are placed as before. It ends at two replicas for each node of the cluster, where every link is shared anyway:
on 6 nodes with 64 logs, successive failures gathered 21 heads on one node instead of at most 18 (`FailoverTest`).

## In the planners' model

341 logs on about 50 nodes, one deterministic run each. Cells are the mean and the most for one node.

| Labels | State | Successors | Peers | Replicas |
| --- | --- | --- | --- | --- |
| None | New | 1.0; 1 | 4.0; 4 | 20.5; 21 |
| | One node lost, no standbys | 1.0; 2 | 4.0; 4 | 20.9; 28 |
| | Then standbys, and 69 moves of heads | 1.7; 6 | 6.0; 7 | 27.4; 34 |
| Three equal sites | New | 1.0; 1 | 4.0; 4 | 20.1; 21 |
| | One node lost | 1.2; 4 | 4.3; 8 | 20.5; 28 |
| Sites of 12, 16 and 22 nodes | New | 3.4; 6 | 9.7; 16 | 20.5; 25 |

Ten racks gave the same as no labels. The last node had its standbys within 16 s of the first, because each waits for its turn on the successor.

I had not expected the moves of heads. A lost node's surplus can only pass to neighbours, so it travelled along the ring, one handover at a time. A busy log now moves for the counts
only if the target stays a quarter below the source.

## A crash on separate machines

At 1,000,000 appends/s on 88 nodes, 2 s after a crash, three neighbours started over 20 copies of 75 MB at once. Their processes went from 1.5 to 3.7 cores, and 35 logs waited up to 4.5 s.
The tables above describe that rule, which gave all repairs of one chain to one node. A node with two running copies now passes further repairs to its successor, so 20 repairs have ten targets.
Each repaired log may then add a link. Making repairs wait for their turn would have kept the links, but left chains short for the duration of several copies.
This was run only in the planners' model, and what consumed that processor time was not traced. The four sources still serve all copies.

## Limits

- `cluster rebalance` ranks moves by load alone, so a node that it fills has as many peers as before.
- Each handover reorders one chain. That adds successors, but no peers.
