# Silent gateways, and the end of an outage

**Problem.** On separate machines, 1.2.0 needed 6.3 s after a site with its gateways was cut off, and 5.8 s after all devices were cut off for 3 s. The full-size run had 460 takeovers a second without a fault.

| Set-up | Content |
| --- | --- |
| Simulator | `GatewayOutageScenarioTest`: 9 gateways, 90 devices, 500 appends/s, hops of 2 to 4 ms, TCP's backoff without a cap. Cells are the range of three seeds. |
| Namespaces | 15 servers and 300 devices on four shared cores, TLS, synced disks, packets dropped by nftables. The kernel has no `netem`, so there is no delay. |
| Machines | An eighth of the full size, TLS, synced disks. Single runs on hosts of varying load. |

"Before" is 7892a5a0, which already keeps each device's pair in two sites. Times are in ms.

## Both gateways are silent

A site's loss already cost only 150 to 190 in the simulator, and 655 on the machines. Without site labels a twelfth of the devices lose both gateways, and those waited 1 s before they tried a third one, then 0.5 s or more for each dead address, in the order of the list.

| Change | Before; after |
| --- | --- |
| The search starts when both leave a ping unanswered, in random order, and passes a dead address after about 100 ms | 2,447 to 2,923; 301 to 476 (simulator) |
| A subscription moves when its gateway leaves a ping unanswered and the other answers | 366 to 400; 160 to 170 (simulator). 314 to 496; 168 in one run (namespaces) |
| One slow acknowledgement no longer delays a device's first report. The common delay of peers is their lower third, not the median, which a lost site raises. | Not measured apart. With the other changes, the site's loss went from 655 to 305 (machines). |

The subscription's gain first appeared only in the simulator: real readers still took 320 to 394. A reader measures no round trip but its connects, and those of a cold process made its timeout four times too long. It now uses 50 ms.
The search still uses that estimate, so a cold reader that lost both gateways waited 630 to 660.

## The end of an outage

TCP retransmits at doubling intervals, so an outage of just over 3 s costs 6. Only the client capped that at 1 s, and only if its connect had taken under 100 ms of wall time.

| Option | Result |
| --- | --- |
| **Cap the server's side too, and decide by the kernel's round trip** | At most 1 s more, with Linux 6.15 and epoll at both ends. The kernel accepts no lower cap. Not measured apart. |
| **Race a new connection after 1 s of silence, with four SYNs a second** | Simulator: appends wait at most 260 beyond the outage instead of 1,430, and readers 370 instead of 3,460. |
| The same for direct appenders | Not built: a head needs 1.1 s for 2,000 [handshakes](reconnect-storm.md), which is no better than the cap. Direct readers do race. |
| **End an unanswered attempt at a third gateway after 200 ms, from the second second on** | Takeovers after an outage fell from 23 to 31 to 1 to 7 (simulator). |

| Worst append, three alternating runs in namespaces | Before | After |
| --- | --- | --- |
| Outage of 3.03 s, twice in each run | 3,697; 4,046; 3,791; 3,685; 3,663; 3,577 | 3,968; 3,771; 3,838; 3,830; 3,948; 3,954 |
| Outage of 3.53 s | 6,965; 6,831; 7,112 | 4,352; 4,289; 4,468 |

**The race removes the tail and costs about 150 ms where there was none.** In that set-up 300 devices share two threads for their handshakes. With 40 devices and NIO, the outages of 3.03 s cost 3,156 and 3,183.
On the machines, an outage of 3.1 s went from 5,997 to 4,145 before the last option, and 5,177 on hosts with 30% steal. **That misses the target of 3,700.** The generators were 518 ms late with their handshakes, and the backlog of 155,000 appends drained at 200,000/s.

Wrong guesses, each shown by a test or a real run:

- That any response proves the old connection. It may be the server's retransmission, while the client's own bytes still wait. Only a pong ends the race.
- That the race is needed only while both gateways are silent. A rebalance moved one device onto a connection in backoff, for 6,650.
- That a slow handshake shows a queue. Its lost SYNs delayed the reaction to the next outage, by up to 1.4 s.
- That a silent gateway is unreachable. One that holds appends through a failover is silent too, so the probe must go unanswered.

The Python client tried its URLs in series, 5 s each. It now starts another TCP connect every 250 ms. It still waits 2 s at a silent connection.

## Pauses

A pause of 100 ms moved all devices of a gateway, gave each a new spare, and started a probation, after which a rebalance moved them twice more. Simulator, 40 pauses of 50 to 200 ms in 30 s:

| Variant | Takeovers | New connections | Resends | A freeze afterwards |
| --- | --- | --- | --- | --- |
| Before | 182 to 305 | 113 to 154 | 128 to 182 | About 160 |
| Only waiting devices move, by a swap with their spare. The rest follows at 400 ms. | 94 to 126 | 0 to 1 | 123 to 142 | 156 to 167 |
| **Also a timeout of 120 instead of 70, for a minute after a pause** | 41 to 60 | 0 to 1 | 37 to 86 | 205 to 214 |

A timeout that outlasts every pause of 200 ms was not tried: it leaves a freeze no time within 300. The first version left a gateway that paused for 700 ms as the spare, from where it took its devices back without a probation.
On the machines a frozen gateway went from 297 to about 240. These changes add four constants. The full size was not run for this page.

## What remains

- If the lost site has the controller leader, the chains wait for the election: 782 to 858 in namespaces.
- A gateway suspects a peer only while most members answer it. In one simulated seed with two logs and ten times the usual noise, takeovers came only at 400 ms, right after a chain had changed, and the worst append took 575, because the other chain changed at 535.
- One reader waited 1,626 in one cut of the leader's site, before the readers' fixed timeout. It is untraced, and did not recur in two runs.
- On the machines a crashed gateway cost 27 appends up to 421, six seconds after another had frozen. That is untraced too.
