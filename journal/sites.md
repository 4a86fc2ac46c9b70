# Surviving the loss of a site

## Problem

In 1.1.0 racks were a preference. In a trial with `rack` as the zone, 3,027 appends were acknowledged within one zone, and in two
runs the loss of that zone lost 873 and 1,880. In the planners' model (300 nodes, 64 logs of 2 TB), an outage of 320 s copied 32 TB.

## The commit rule

`ChainView.isQuorum` is the only test of whether members may commit. It is a filter: as a cost in the ranking, the site
would lose to slowness and avoidance.

A prototype accepted a learner only if it alone completed the quorum. That cannot fill two vacancies, and its recovery took the
first reporters, which may share a site. `Vacancies` reserves one position for each missing site, and serves recruiting, admission and recovery.

Three existing rules needed the site too:

- A former member that saves copying must be able to replace the member that copies. Otherwise it joins, a complete member of its
  own site becomes surplus, and that one joins again.
- A ready learner in the head's own site does not show that the head reaches another site.
- Deletion is confirmed on the node, because an order can be late, so the node counts sites as well.

## How existing topics get the default

| Option | Why not, or why |
| --- | --- |
| Set `min_sites` when the third label arrives | A log in one site would commit there while its topic shows 2, or stop. |
| Require of each epoch the span of the previous one | No new state, but a node that returns empty under another label lowers the requirement unnoticed. |
| A value for each log | Exact, but lost in an adoption. |
| **Raise it once every log of the topic spans two sites** | The invariant has no exception. A move's target joins before it copies, so the wait is short. One log without a target delays its topic, and status says so. |

A missing label moves no replica, or a rolling restart with labels would move everything to the first labelled node.
The label travels beside the descriptor in a poll: a new process does not know the cluster version, and the first topic needs the labels.

## Outages

Site state is the leader's memory. Deriving the return from the nodes' uptimes needs no state, but after every leader change each site
would look newly returned, and the repair of a single node would wait 5 minutes.

Planned copies into a site were first limited by count, which treated 2 TB like 300 MB. They are now limited by the bytes under way. A shared byte rate would need a new order
to the nodes and a figure for the link. Pacing already yields to congestion, down to a rate that is proportional to a copy's size, so the bytes bound what does not yield.
Counting only the bytes that remain let a third copy start as two neared their end; whole sizes are counted.

A pause of a site's only member during an outage recruited a spare, which then kept the position of the absent site. Not recruiting would stall the log for the
whole pause, and delaying the copy would leave one complete replica for longer. So the spare joins and copies, and leaves when the member is back: in the model it
copies under 5% of the log instead of all of it.

`site declare-lost` in a halt first answered that no node is in the site. The catalog had no labels, so restored controllers did not know those of dead nodes.

## Readers

Routes carry no sites, and each of their five encodings would have needed an option. A server names its site in `Welcome` instead, and a reader with a site connects in the
background to the members that it does not know yet. Kafka consumers get the protocol's preferred read replica, but only after finalization: a follower of 1.1.0 refuses
the fetch, and the consumer would alternate between it and the leader. A gateway relays refusals to the device, so it avoids a local member for 3 s after one.

`controller add` exists because a running group of five could not otherwise become nine. Its first version timed out in 15 of 15 runs on a group with a leader, and its test had
passed only because it started the new controllers before the first election. The wrong guess was the member change itself, since `controller replace` worked. Ratis's log showed the cause:
two new controllers that wait together answer each other's startup queries, and each advances the other to the fence term. Both then refuse the leader of the earlier term, and Ratis ignores the term in
the replies of a joining member. Two replacements started together had the same defect. A leader now adopts a later term from a startup query, which costs one election of about 2 s.

## Measured

The real planners on `ModelCluster`, with 300 nodes and 64 logs of 2 TB, one deterministic run each. The model appends nothing during the outage.

| Case | 1.1.0 | Now |
| --- | --- | --- |
| A site returns after 320 s | 32 TB copied, and no head returns | Nothing copied. After 95 s all chains span three sites, with 22, 21 and 21 heads |
| During the outage, each site's only member pauses for 400 ms | 57 logs run in one site | None. But the 19 logs without a standby each recruit a spare, which copies the whole log |

`sites.json`, one run, with 12 servers and the load on four cores of a busy machine and one shared disk: 300,211 appends, no violation.
The worst appends were 2,015 ms (site killed with the leader), 590 ms (cut off), 602 ms (emptied) and 1,401 ms (cut off with the leader).
The phase without faults had 1,860 ms, so these figures do not decide the target of 1 s. No run had a delay between sites.

Of 2,000 simulator seeds with sites forced on, one failed the check that appends resume after a site's loss. It had three controllers, and one
had restarted 180 ms earlier and not caught up, so two were missing. That is the case for nine controllers. The check now starts after the catch-up.

`sites-delay.json` has its figures in [an earlier page](measurements-before-1.2.md#sites). The kernel had no `netem`, so the delay is the benchmark's own, at both ends of every connection between nodes.
A rehearsal with three controllers on 3 cores stalled for 9.6 s when a second site was cut off 20 s after the first had restarted, probably because its controller could not vote yet.
In it, one log copied all of its 12 MB to a spare instead of waiting for its slowly starting holder. Neither happened with nine controllers on 32 cores. An outage of 5 minutes was run only in the model.

## A chain that stayed in two sites

In one run of the [independent checks](independent-checks.md), a chain kept two members in one site for 60 s after all sites had returned. Its logs were lost.
`SiteSpreadCheck` now requires every site within 45 s after a simulated run. It passed in 1,200 random seeds, which have few spare nodes and one site fault at most.
With eight nodes and four outages in turn (`SiteSpreadScenarioTest`), 3 of 40 seeds failed. Reading the planners and more seeds gave four more causes, which `SiteSpreadTest` covers:

| Cause | Fix |
| --- | --- |
| A standby that was dropped during its site's outage counted as a stalled learner, and was avoided for 60 s. As a holder in the missing site, it also kept every other node from copying. This is the cause in the three seeds, and fits the 60 s. | An interruption of a node's polls ends its avoidance, as a restart does. |
| A standby that kept up was avoided too, when a move suspended it or it was released as a spare. With the next row, this failed the check in 13 of 20,400 further seeds. | Only a learner that has stalled is avoided. |
| A log of a few kilobytes waited 5 minutes for a destroyed holder. | A log below 16 MiB waits for none. |
| A holder that runs but keeps stalling was awaited without a limit. | It is awaited for 5 minutes, and not at all for a log below 256 MiB. |
| A failure in any log delayed all moves by 10 s, so frequent failures stopped them. | That delay no longer applies to moves out of a shared site, host or rack. |
