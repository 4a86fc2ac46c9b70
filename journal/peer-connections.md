# One connection for a pair of nodes

**Problem.** In a full-size run, 40% of the packets between nodes were bare TCP acknowledgements. Each direction had its own connection, and Linux acknowledges a short segment
as soon as it is read from a socket that sends nothing.

| Option | Bare acknowledgements for each data packet | Verdict |
| --- | --- | --- |
| A connection for each direction | 0.73; 0.59 and 0.72 on two other workloads | |
| `TCP_QUICKACK` off after each read | 0.43 | Kept. The kernel still acknowledges every second short segment. It costs 0.6% of the core thread. |
| **That, and both nodes write to the connection of the lower node id** | 0.17 to 0.26; 0.23 and 0.30 on separate machines | Chosen |
| Only the lower node id connects | | It needs a request to connect, and the other node learns of a refused connection too late. Not built. |

The figures are single runs of `testing/bench/measure-node-costs` on loaded machines, so only their ratios count.

Each node still opens its own connection, and uses the other only while its own is up. Crash detection, reconnects and one-sided firewalls therefore behave as before.
At the change, a frame can pass earlier ones and cause one repeated `Follow`. So it happens 1 s after a link is ready, when the failover that opened the link is over, and only without a backlog.
The simulator has no sockets, so only `SharedConnectionTest` and the system tests cover this.
