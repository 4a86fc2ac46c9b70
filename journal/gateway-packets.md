# A gateway's CPU time and packets

**Problem.** A gateway took 80 to 140 µs for each append, and on separate machines the network saturated before the processors did.

[sparse-links.md](sparse-links.md) continues this for 100 gateways and 150 nodes.

## Roofline

The costs of the calls are estimates, and I have no profile of a loaded gateway. With b appends in each write to a head:

| For each append | Packets each way | CPU, µs |
| --- | --- | --- |
| The device's append and its acknowledgement | 1, and up to 1 bare ACK if the commit or the device's next append takes over 40 ms | About 20 for two system calls and two TLS records |
| The head's link | 1/b, and its bare ACKs | About 20/b |
| Decoding, checksum, copy and bookkeeping | | About 5 |

So 25 to 45 µs and at least 1.5 to 2.5 packets. One gateway with two loops at 13,000 appends/s took 36 to 40 µs. The rest of the 80 to 140 are wake-ups and short writes at a few thousand appends/s for each loop.

## Changes

| Change | Evidence |
| --- | --- |
| Rounds at any rate, and coalescing for half of the time to an answer | See below. On separate machines, writes to links fell from 0.6 for each append to 0.35 with four loops and 0.2 with two, at half the rate for each gateway and on 8 logs. Those are two different runs. |
| A link with eight appends waits only 2 ms | A response to the latency below. Not measured. |
| Only logs with appends get a tick | With 1,024 logs, the ticks were a third of the gateway's Java samples. Not measured afterwards. |
| A head is probed only after twice its usual time to an answer without any response | 40 probes in 800 ms of commits that take 80 ms; now at most 2 (`GatewayCoreTest`) |
| All peers are probed together at most once a second | A gateway with 60,000 appends in the full-size run had written 387,000 times. I attribute most of that to these rounds, by reading. |
| One loop for each four processors, and coalescing for up to 20 ms | Arithmetic: with 56 gateways and 64 heads, b rises from 1.15 to about 2.6. |
| One late report for a device instead of one for each log | Not measured |
| 16,384 seeds instead of 4,096 | Arithmetic: the seeds' part of the spread among 56 gateways falls from 12% to 6%. A device can now move 1 million times instead of 4. |

The first row alternated with its parent, on four shared cores of a loaded machine: one gateway with two loops, two nodes, 8 logs, 800 clients, 13,000 appends/s, TLS, synced on ext4. Every history passed.

| | Gateway, µs | All servers, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before (`9e0a02c3`) | 39.2; 39.3; 39.5 | 133; 131; 129 | 5.6; 6.2; 19.2 | 65; 80; 127 |
| After (`a6fe213f`) | 36.3; 39.5; 39.1 | 121; 127; 119 | 9.4; 15.6; 20.2 | 109; 168; 142 |

So on dense links it saved the gateway nothing, saved the nodes a little and cost latency. I had expected rounds to halve the gateway's time there.

## Wrong guesses

- **That appends were the packets.** In the full-size run, gateways had 0.9 to 1.2 writes to links for each append, and nearly idle ones far more. The probes' limit of 50 ms was the median append there.
- **That probing all peers is rare.** I had added it half an hour earlier, and tested it with four gateways.

## Not built

One link for each gateway and node, shared by its loops, needs a handoff in each direction. One loop on a 4-core machine has the same links without that.

## The next size in miniature

400 clients with 25 ids each appended 1,000 times a second to 1,024 logs through two gateways, on four nodes and four shared cores, without TLS. The history passed, and a gateway's pause of 5 s cost 215 ms.
A gateway's live heap was 19 MB, because a stream has state only while it has appends. The nodes were saturated at the start, and some heads handed over then.
