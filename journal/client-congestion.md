# The client's congestion control

## Problem

1.0.0 had a window of 16,384 appends, which only `OVERLOADED` reduced, and fixed timeouts.

- With full disks, a device that produced 8 kB/s uploaded 2.2 MB/s: each refusal made it resend its backlog.
- At 64 kbit/s and a round trip of 600 ms, with TLS, 29 of 200 events were stored after 127 s, with 1,961 SYN packets. A handshake had 3 s,
  and a query moved to the next address every 100 to 200 ms and forgot the previous one.

## Choice

| Question | Choice | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Who owns the window? | Each stream: a client id and a log | The connection. An unavailable log would hold the window of another log with the same head. |
| What reduces it? | Queueing delay, and refusals | Loss. TCP hides it, and a backlog in a socket buffer is what gets resent. |
| Where does it restart after a failover? | At 128 KiB (32 above a round trip of 50 ms), or one append on a slow link | Always one append. Every device would pay a second commit while the new head is at its slowest. |
| What happens to a silent connection? | It stays until its replacement is ready | Closing it first. A short outage would end with a handshake and a resend for every connection. |
| How is the buffer shared? | A log takes at most half of the free part of twice `bufferBytes` | A fixed share per log is unbounded over 64 logs. Half of `bufferBytes` refuses bursts that 1.0.0 accepted. |

On Linux 6.15 and later, a connection with a short round trip also caps TCP's retransmission backoff at 1 s. Its gain was not measured.

## Measurements

A disk queue uploads 1 KB events by key to 8 logs on 8 nodes, with TLS, through a TUN device that passes 64 kbit/s and queues 1 s. One run
each, on a shared machine. The client's time includes its JVM's start and nine handshakes; HTTP is one batch on one connection.

| Round trip | Events | 1.0.0 | Now | SYN packets | Uploaded | HTTP |
| --- | --- | --- | --- | --- | --- | --- |
| 600 ms | 200 | 29 events in 127 s | 42 s | 10 | 246 kB | 34 s |
| 1,000 ms | 800 | No handshake completes | 154 s | 18 | 913 kB | 127 s |

That is 73 and 74% of the link over the whole run. With the disk queue's window per log, the second row took 149 s for 939 kB, or 79%. The changes were not measured separately.

## Wrong guesses

- TLS resumption needed no work. A second handshake with a node already omits the certificate: 714 bytes from the node instead of 1,309 with the
  JDK's client, and 1,802 instead of 2,361 with BoringSSL's.
- The first version capped the base delay at the network's round trip plus 150 ms on every link. A chain that commits in 300 ms would then never have
  left the least window. The cap now applies only to slow links, where eight streams can keep a standing queue.
- 32 KiB was too small a least window near the cluster. The busiest client of `hot-log.json` sends about 210 kB/s. After a handover on real machines commits took
  250 ms for a second, which allows it 128 kB/s, and the worst wait was 1,032 ms. That is a calculation, not a trace.

## A refused stream on a busy head

Near a head's capacity, single appends waited 8 to 11 s while their log's p50 was 100 ms. I had suspected TCP's backoff. A trace of every late append
showed streams with 70 to 190 queued appends, a flight time of 60 to 80 ms and a window of 1 to 16 appends. Each had been refused once as `OVERLOADED`.
Its window then grew only while the latency was within 50 ms of its lowest, whereas every stream that was never refused kept 128 KiB.
It now doubles back to that size whatever the delay.

The gain on separate machines is **not established**. With 30,000 appends/s and a burst of 55,000, the worst waits were 11.1, 11.9 and 13.4 s with the
change, and 5.2 and 26.6 s without; a third run left no result. The machines slowed during the series, and in four of the five runs members
were removed as silent or handed over under the overload. With the change, the worst appends belonged to the three busiest clients, with windows of up to 138 KiB.

## Details behind docs/java-client.md (1.2.0)

### Connections and congestion

| Subject | Behavior |
| --- | --- |
| Failover | For each log in use, a producer keeps a connection to the head and idle ones to the next two members. Long polls there announce a new head, so a failover needs no handshake. A reader does the same with the last two members. |
| Descriptors | At most one for appends and one for reads per node, so three per log on a large cluster. A connection closes 5 to 10 minutes after its last use. With a round trip above 250 ms, no idle one is opened. |
| Reconnection | Only a log with an append reconnects at once. If that handshake waits over 100 ms, the idle connections follow within 40 times that wait, at most 40 s. After an outage that broke all connections, a head that accepts the socket gets one to two silence timeouts before other members are tried. A closed connection is reset. |
| Bytes in flight | Per client id and log: 128 KiB at first, 32 KiB above a round trip of 50 ms, or one append on a slow link. The window grows up to 16 MiB while it adds less than 50 ms or half a round trip. Queueing above 500 ms halves the number of appends in flight, down to 16. A failover resends only this window. If that is lost too, one append goes first. |
| A late append | Once an append is late, after 50 ms on a fast link, the later ones of its client id and log wait in the client and then share a write. Reports to a follower and pings back off with the wait. |
| A queue at a node | After a response that queued for 50 ms or more, a wait of up to twice that time, at most 10 s, causes no ping, route search or new connection, and one report in 4 s. One prompt round trip ends this. |
| A temporary refusal | The client backs off from 4 to 250 ms, probes with one append, and doubles that in each round trip. |
| Timeouts | Those of handshakes, silence and lateness grow with the measured round trip. |
| Host names | They are resolved on other threads, and every address is tried. The last answer is used through a DNS outage. The JVM caches an answer for 30 s, so lower its security property `networkaddress.cache.ttl` if nodes change their addresses. |
| TLS | A second connection to a node within a day resumes the session. `netty-tcnative-boringssl-static` on the class path is used if present. With it, `-Djdk.tls.namedGroups=X25519MLKEM768,x25519` selects a post-quantum key exchange, at twice the node's cost per handshake. |
