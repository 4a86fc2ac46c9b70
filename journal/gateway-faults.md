# Gateways that run and do not work

**Problem.** Model testers showed thirteen hangs of release 1.2.0 with one assumption: a gateway in the table's list works. One that had lost links kept its Kafka clients, or took
the devices of healthy gateways, and a head that gateways did not reach kept its role. Status said "Healthy" in each case.

## The rule

A gateway has a **fault** if it cannot serve a log or confirm its table, and other gateways can (`FaultDetector`). It then leaves the list, which already moves native devices, Kafka's partitions and groups,
and fails `/ready`. A gateway without a fault has every head moved that it has not reached for 1.5 s. A gateway suspects a peer only while most members answer it.

| Question | Option | Verdict |
| --- | --- | --- |
| What is a fault? | "Reaches no node" or "no head" | Misses a partitioned site with nodes of its own, and delists every gateway when all nodes are down |
| | "Reaches all heads" | Fails at any dead head |
| | Gateways exchange their counts of lost logs | Needs a new message. Idle links are probed up to 2 s apart, so the counts differ for that long at each death of a node. |
| | **Ask the other gateways the query that fails here** | `GetOffsetRange`, or `GetTopic("")` for the table. Gateways of 1.2.0 answer both, and an answer is a proof. |
| One gateway loses one head | It leaves the list | A firewall that admits one gateway of 32 would give that one all load. Two gateways that lack different heads would both leave. |
| | **The head moves**, to a follower that this gateway reaches | It serves HTTP callers too, which nothing can move. |
| Who reports that head? | Each append path (native, HTTP, Kafka) | Three paths, and the embedded client's report cannot tell a dead link from a queue. |
| | **The core's probes, without any traffic** | Heads also leave before the first append. It costs two reports a second for each such log. |
| A narrow link | The age of the oldest append | A slow chain, a quota or a bulk sender's credit has the same age. |
| | **That age, if probes on the link wait 100 ms too** | The node answers a probe without a commit. |
| Late gateways at a follower | A weight for each gateway's devices | A new field, which a device could forge |
| | **Count the peer port's connections apart from devices** | No format |

Only the text in status, and keeping heads off a node that a listed gateway does not reach, need cluster version 5. Before that, the balancer can return a head after its backoff, and each return stops that gateway's appends for about 2 s.

## Wrong guesses

- I expected that leaving the list would end every Kafka wait. Producers resumed in 2.1 s, but two Java groups waited 12.9 s: their commit was pending at the former coordinator until the native client's timeout.
  A gateway outside the list now closes connections with a request older than 1 s.
- For the [reader of many logs](bugs/gateway-disconnects-reader-of-many-logs.md) I first took a small response for the end of a log. With batches of 2 kB the nodes then sent each one 40 times.

## Not covered

- A link that is narrow for a minority of the gateways moves neither the head nor their Kafka partitions.
- While the controllers are down, no head moves and the list does not change. Native devices still move.
