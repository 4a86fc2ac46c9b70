# The loss of the controller leader together with members

**Problem.** A chain that loses a member waits for one decision, so a leader that is lost at the same moment adds its election. At full size a tail and the leader
cost 360 to 500 ms. With two nodes and the leader cut off silently, direct clients once waited 4.7 s.

`leader-failover.json` has these three faults: 6 nodes, 5 controllers, 1,000 direct clients, TLS, every member syncing. Figures are from 8 cores of an AMD EPYC virtual machine
with one ext4 disk, whose other 24 cores ran `many-logs-failover.json`. The two versions alternated three times.

| Worst append, ms | 1.2.0 | Now | Limit |
| --- | --- | --- | --- |
| A tail and the leader crash | 403; 536; 421 | 464; 372; 301 | About 40: four syncs and six round trips |
| A tail and the leader are cut off | 630; 622; 581 | 370; 391; 368 | About 270, if a pause of 230 ms is to cause no election |
| A head, a middle and the leader are cut off | 839; 745; 626 | 454; 448; 493 | The same, and a join for the logs with one member left |

## Where the time went

From the controllers' logs, in ms. The three elections of a run are in this order, so the first is the coldest.

| | 1.2.0 | Now |
| --- | --- | --- |
| Silence until the election starts, by the constants | 350 to 550 | 230 to 280 |
| First election, after a crash: won; first failover committed | 170 to 246; 255 to 340 | 119 to 162; 168 to 237 |
| Second | 85 to 103; 131 to 158 | 33 to 67; 78 to 98 |
| Third | 39 to 49; 66 to 78 | 29 to 40; 55 to 90 |

With controllers on separate machines, one first election after a crash took 31 ms, and the failover committed after 60. One before these changes, on busier hosts and after a silence, took 143 and 243.
The 119 ms and more on shared cores were not traced. Eleven servers share those 8 cores, and a killed node frees its memory on them.

## Changes

| Change | Reason | Its part |
| --- | --- | --- |
| `ElectionWarmUp` | A follower had never run a candidate's or a leader's code. The third election, in which the voters were warm, showed what was possible. | The election rows above |
| A heartbeat every 50 ms, a query after 100 ms of silence, and 180 ms for its answer | The leader sent only a no-op every 150 ms. The watch waited 250 ms, and then another 250 for the leader's answer. | The silence row |
| A follower discards a query during which it was paused | The shorter timeout would otherwise let its own pause depose the leader. | Not measured |
| Nodes follow an election notice at once, and probe the followers every 10 s | They ignored it until their own timeout, 210 to 385 ms after the fault. A restarted follower had no connection for it. | Not measured alone |

The warm-up starts once the real group works, so it delays no cold start, and it took 4 to 5 s in the background. gRPC and Ratis share threads in a process, which defeated the log filter's thread group:
the first version printed a stack trace about the private group. The filter now also knows the group's ids, and releases its threads afterwards.

| Not built | Why |
| --- | --- |
| An election after 100 ms if a node reports a waiting chain | It gains 150 ms, but noisy machines have suspicions and pauses of that length together. |
| Loading the classes without running an election | Lambdas are linked only when they run. |
| A follower that campaigns before all peers have answered | Two candidates split the vote, which costs 1 to 2 s. |

## Direct clients

The workload never showed the 4.7 s, because a client with a poll at the tail gets the route at once. `SilentMembersTest` found the states that wait for seconds. It has 200 clients in simulated time, and a failover of 400 ms.

| Head and middle are silent, and | Before, ms | Now |
| --- | --- | --- |
| The tail holds a poll | 401 | 401 |
| The client has no standby connection yet | 910 | 406 |
| It has no connection at all | 3,369 | 410 |
| Its tail crashed earlier, which nodes do not announce to appenders | 7,961 | 732 |
| The tail is silent too | 7,961 | 731 |
| So is one of six other nodes | 11,330 | 934 |

A client connected outside its route only after 4 to 8 s, and took two unanswered connects for a handshake storm, which added 1.5 to 3 s. It now pings the successor after 200 to 400 ms,
the other members if that is silent, and then searches as a gateway's client does. Only handshakes that a node has accepted count as a storm.

**What remains.** Two frozen nodes accept sockets, so a client without any connection still takes them for a storm, and waits about 3 s. A client whose own link is down for over 0.6 s now has one more handshake pending
when the link returns. The Python client has no routes; a silent HTTP server costs it its request timeout, which was not changed.
