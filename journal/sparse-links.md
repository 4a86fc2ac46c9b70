# Packets on sparse links

**Problem.** On the separate machines a tunnel carries about 27,000 packets a second each way. With 100 gateways and 150 nodes, a gateway has 10,000 appends/s, a link 70 and a device 50,
so almost nothing shares a packet. [Earlier work](gateway-packets.md) had left 2.5 packets each way for each append.

## Limit

A device whose appends are 20 ms apart needs one packet each way for each. A link that writes every 40 ms needs 0.37, if one write is answered by one. That gives 1.37, without any bare ACK.
Linux sends one after every second small segment without data in the other direction, which adds about a third to any connection whose two directions are not in step.

## Measurement

Six nodes, two gateways, 17 devices and 42 logs at 840 appends/s have the same rates on each link and device. TLS, syncs of 4 ms more, five shared cores. `coalescing-rate` was scaled to 504.
Cells are the gateway's segments for each append from `ss -ti`, as data + bare ACKs, in one run each. The host stole up to half of the time, so the latencies (p50 17 to 47 ms) are not comparable.

| | To nodes | From nodes | Total out | Total in |
| --- | --- | --- | --- | --- |
| Before | 0.87 + 0.46 | 0.96 + 0.40 | 2.63 | 2.72 |
| A head answers one write with one write | 0.89 + 0.39 | 0.87 + 0.38 | 2.57 | 2.62 |
| That, and spaced writes | 0.46 + 0.35 | 0.48 + 0.36 | 2.04 | 2.13 |
| That, and delayed ACKs, without spaced writes | 0.92 + 0.30 | 0.92 + 0.22 | 2.51 | 2.53 |
| **All three** | 0.54 + 0.13 | 0.54 + 0.02 | **1.90** | **1.90** |

The devices' side stayed at 0.9 to 1.0 + 0.3. I had expected the ACKs to vanish with the spacing alone. But the kernel keeps its ACK delay below the socket's least retransmission timeout, which was 12 ms on peer ports.
Links with appends now have 50 ms, so a lost packet costs them that long. Idle probes fell from about 500 to 125 a second at this size, by arithmetic.

On separate machines, one run of `5fd5f5d8` had 88 gateways at 11,400 appends/s each, and 88 nodes. A gateway sent 1.54 packets for each append and received 1.59, with 0.30 writes to links and a mean wait of 9.7 ms.
The full size before these changes had 2.09 and 2.30 at 5,600 appends/s. The devices of the later run were 2.5 times as busy, which explains a part of that.

## Options

| Option | Verdict |
| --- | --- |
| **Space the writes above a rate of reads and writes** (`WritePacer`) | No added delay below about 6,000 appends/s for each loop. A gateway cannot see its network's limit, so the rate is a setting. |
| Space them by the measured delay | It remains for dense links. Alone it starts when a queue has formed, which is just before packets are dropped. |
| Each gateway serves a part of the heads | Rejected on paper. A device needs a connection for each part, and those are so sparse that each packet gets its own ACK. |
| Two tiers of gateways, 10 by 10 | Rejected on paper: about 0.7 packets on links instead of 0.6, and another process on each path. |
| All links write in the same round | Not built. A device's answers would arrive together, but so would 150 packets. |
| A device spaces its writes too | Not built. It would save about 0.3 packets for 5 to 10 ms, and a device does not know whether its gateway is loaded. |

## What stands in the way

Two thirds of the remaining packets belong to the devices. Only the last option reduces them, and it needs a signal from the gateway.

At full size the mean append took 54 ms, of which 5.7 were the wait in the gateway and 1.7 the write of the answer. So the guess that coalescing was 20 ms of the median was wrong.

## The generator

It costs about 95 µs for each append with TLS and without the optimizing compiler: 55% Java code with a flat profile, 28% kernel and 6% BoringSSL. The optimizing compiler saved 15% in one run.
Rounds of 1 ms on a load machine took 4,400 appends/s from 4,600 to 1,700 context switches a second, and from 0.78 to 0.64 cores. On saturated cores they gained nothing. One run each.

With 1,024 logs and 100 shards, the results would have held a million histograms of single logs, and each client asked for every log's route before the run. Both are bounded now.
