# The gateway's process

**Problem.** `GatewayCore` needs sockets, a chain table, a list of its peers and a way to check credentials, on a machine that faces the
public network and therefore must hold no secret of the cluster. Separately, a node's HTTP and Kafka ports failed behind NAT while the
status said healthy, because their native client connected to the advertised client addresses.

## The client port

| Option | Verdict |
| --- | --- |
| A listener of its own | It would repeat the handshake, the input and response budgets, the session checks and the authorization. |
| The node's port with one core thread | My first plan. Two thread handoffs for each append, and one core limits the process. |
| **The node's port, with a core on each client loop** | `ClientBackend` is the only difference. A chunk of requests is dispatched in place. |

Gateway CPU time in µs for each append, and the p50 of an append in ms. Two gateways, 4 nodes, 4 logs, 2,500 clients on all logs,
1 KiB, TLS, synced on ext4, all on one 32-core machine whose host was contended. Two runs each, alternated; every history check passed.

| Loops, round interval | 6,000/s | 20,000/s | 60,000/s |
| --- | --- | --- | --- |
| 4, none | 253; 225 (8.1; 4.5) | 145; 162 (5.4; 9.7) | 67; 79 (46; 8.4) |
| 1, none | 143; 142 (3.2; 3.3) | 67; 65 (5.7; 5.5) | 36; 37 (29; 72) |
| 1, 2 ms | 96; 77 (6.0; 4.3) | 58; 50 (7.8; 7.4) | 37; 36 (72; 22) |
| 2, 2 ms | 123; 125 (5.0; 5.3) | 69; 80 (7.1; 8.3) | 51; 52 (6.7; 6.9) |

Wake-ups dominate, so each further loop costs CPU, and one loop is full at about 30,000/s. I expected rounds to be wrong here, because a
parked loop also delays acknowledgements. They add about 2 ms and save 14 to 46%, so a gateway has the node's default.

## The list of gateways

| Option | Verdict |
| --- | --- |
| Soft state of the leader | A new leader has a partial list, and nodes need the same list for Kafka's coordinators. |
| A field of the cluster settings | Each change rewrites every node's catalog, and each table update carries the list. |
| **Its own versioned part of the table** | One Raft command for each change. It survives a leader change. |

A gateway leaves after 3 s of silence, 0.5 s after its connection closes, or when it asks. Native clients do not wait for that.
A table cannot go back, so a gateway whose table is from a history that the controllers have lost exits. My first version only ignored its polls, for ever.

## Credentials

| Option | Verdict |
| --- | --- |
| The HS256 key on the gateway | It also signs admin credentials. |
| Asymmetric tokens | Every device needs a new credential, and revocation lists must reach the gateways. |
| The head verifies a token for each stream | A gateway could then act only for its own callers. But HTTP and Kafka share one client, and a new head would verify every device during its failover. |
| A controller verifies | A reconnect storm would reach the controllers, and new connections would need them. |
| **A node verifies each token once** | No credential changes. The node's answers carry a generation of its keys and revocations, and a change repeats all questions. |

The cost is that a gateway's certificate can append and read everything. Admin requests go on a connection with the caller's token.
I first meant to refuse them. But gateways are the only Kafka brokers, so no Kafka client could then have created a topic.

### Limiting the certificate

| Option | Verdict |
| --- | --- |
| Each link presents a caller's token for each topic and action that it uses | A stolen certificate alone would then be useless, but not a gateway that was taken over, which sees those tokens. The client that HTTP and Kafka share would have to present and renew them too, and Kafka's coordinator works without a caller. Not built. |
| **The certificate names actions and topics** | Nodes check it as they check a token, at no cost for each append. A gateway for trucks can then read nothing. It can still use any client id, and without the flags the certificate is as wide as before. |

## Internal addresses

A further advertised address for relays would be one more setting that is wrong by default. Instead the peer port also takes the client
protocol, which its first eight bytes tell apart, and a certificate stands in for the token. A node of 1.1.0 does not, so relays use it
only at cluster version 4. With a firewall that drops the nodes' connections to the public address, or to the client ports, native appends,
HTTP appends, Kafka records and a consumer group each worked on 4 of 4 logs.

## Kafka

If nodes and gateways were brokers side by side, a group would have two coordinators, or a client would alternate between two sets of leaders.
So gateways replace the nodes as brokers in every server's view. A gateway's Kafka and HTTP ports use the Java client and not `GatewayCore`:
they are one client each, so there is nothing to combine.

Worst wait of a librdkafka producer at 200 records/s, in ms. Three nodes, without TLS, all processes on three cores, one run:

| Fault | Without gateways | Three gateways |
| --- | --- | --- |
| The head pauses for 3 s | 3,610; 3,245; 3,160 | 108; 84; 86 |
| A gateway is killed | | 699 |
| A gateway gets SIGTERM | | 128 |

A paused gateway still costs a Kafka client its request timeout.

## Warm-up

A third of the warm-up's clients use a gateway, in nodes too, so that a new head has compiled the code of forwarded streams. `NodeWarmUpTest`
took 17.0 s with it and 17.4 s without. Its effect on a failover was not measured by itself.
