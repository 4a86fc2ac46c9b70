# A deployment from the tarball's documents

Was the product operable by someone who had not read its source? Two secured clusters were deployed from `docs/` alone: three racks, each with
one 1-core controller and two nodes, a 4-core load machine, and Prometheus with `alerts.yml` unchanged. Cluster A had 2-core nodes and ran `cdcef6d5`.
Cluster B had 4-core nodes and ran `1d629c86` with the fixes for the rolling restart. All were VMs with one virtual disk, and every member synced.
They had no running systemd, so the units' commands were started as the user `chainlog` by a script, and the units themselves are untested.
The load was `bench --bootstrap`: 3,000 appends/s of 1 KB from 1,000 TLS clients to 16 logs, with three readers.

| Step | Result |
| --- | --- |
| A: a rack freezes, is killed 20 s later and returns after 16 min | 3.3 million appends, no violation; two audits, none either. Worst wait 963 ms. Racks were distinct again 110 s after its return. |
| B: nine rolling restarts, all controllers, renewed certificates and credentials | 2.9 million appends in two runs, no violation |
| B: the credential of all 1,000 clients expires at once, after its renewal | Worst wait 483 ms, as they reconnect |
| B: a node returns on other ports, twice | Ready 3.0 and 3.6 s after its launch |
| `topic delete` of 2.4 GB a replica | Clients get `UNKNOWN_TOPIC`, and the space was free at the next look, 4 min later |

The first run on A has no checked history, because `bench` read its credential once and failed when that expired. It now rereads the file.

## Rolling restart

A restarted node rejoined while its warm-up still ran, for up to 20 s on two cores. It was late, was removed, and once its maintenance had
ended a spare in the wrong rack replaced it. That blocked the next rack's grant until the replica had moved back. A node now reports its warm-up,
and in maintenance that counts as a stall: it catches up as a learner, and joins early only if the chain cannot commit. Running the warm-up
before the start was not built, because it would delay every recovery from a crash.

| Cluster B; the first three runs alternate with the old behaviour | Rejoins at once | Rejoins after the warm-up |
| --- | --- | --- |
| Worst wait of each run over three racks, ms | 239, 207, 144 | 126, 74, 246; then 116, 138, 67 |
| Racks with a wait over 100 ms | 8 of 9 | 5 of 18 |
| Members removed as failed, in each run | 15, 28, 6 | 0 |
| From a rack's grant until it is ready | 5 to 9 s | 11 to 16 s |

The target of 100 ms is missed. All five remaining waits began in the second of the SIGTERM, when a third of the clients reconnect with TLS. They were not
traced further. Without any restart, the worst wait of a second was often 40 to 50 ms.

A repair's copy still blocks the two complete members of its log, because stopping one would leave one copy. The refusal now says why, and names the nodes of the rack that may stop.
Status had advised "start or add a node" once for each log during maintenance, where an added node changes nothing.

## New addresses

Processes on loopback addresses were killed and restarted under the same name with another address, through `jdk.net.hosts.file`. The time is from `/health` until all
processes are ready and a running client has appended. The JVM's DNS cache was the cause. `DnsCache` lowers it to 1 s, and keeps the last answer through a DNS outage.

| Seconds | One node | One controller | All nodes | All controllers | Everything |
| --- | --- | --- | --- | --- | --- |
| Before | 25.6, 8.5, 18.0 | 28.5, 28.5, 28.0 | 0.8 | 24.9 | 2.8 |
| After | 0.4, 0.4, 0.4 | 0.7, 0.7, 0.8 | 0.8 | 2.4 | 2.8 |

The client library leaves the JVM's cache to its application.

## Alerts

| Fired and was expected | Where |
| --- | --- |
| `ProcessNotReady`, `ClusterWarning`, `ChainsColocated`, `ChainShort`, `LastCopy`, `LogWaiting`, `NoControllerLeader`, `FrequentRemovals`, `ClockSkew`, `DiskFillsWithinDay`, `CertificateExpires` as a warning, `CredentialExpires`, `AuthenticationFailures`, `SecurityReloadFailed` | Cluster A |
| `CopyStalled`, `SlowAppends`, `Overloaded`, `KafkaProducerRefused`, `ControllerHalted`, `DiskFull`, `ReplicaDiverged` | Local clusters with Prometheus |

`DiskReadErrors`, `CheckpointsNotCompacted` and the corrected `ReaderFallsBehind` fired only in `promtool`. Three rolling restarts in a row raised no alert of their own. Three rules were wrong:

- `FrequentRemovals` fired for 15 removals among 16 chains, because `delta` extrapolates.
- `ReaderFallsBehind` restarted its timer when a checkpoint log changed its head.
- `ReplicaDiverged` stayed silent, and status said `Healthy`, for a replica that only the controller knew to be diverged.

A head that paused for 400 ms of every 2 s did not raise `SlowAppends`, because appends waited in its sockets. The same pauses of a tail did.
Grafana was not available. Each of the dashboard's 28 queries returned data from cluster A's Prometheus.

## Cost of metrics and installation

| Subject | Result |
| --- | --- |
| A scrape, from four alternating 10 s windows with and without 90 scrapes | 6 to 7 ms of CPU on the controller leader and 3 to 20 ms on a node of A. Every 15 s that is 0.4% and at most 0.3% of their CPU time. |
| Metrics classes in a node's profile under load | 7 of 991 samples of Java code |
| Peak proportional set size of all processes, on 32 cores | `cluster start` with 200,000 appends: 1,533 MiB. `demo`: 2,021 and 2,051 MiB; with a smaller coordinator 1,863 to 1,924. |
| A `noexec` temporary directory | Each process logs what it lost. The remedy that it named left snappy and zstd of the Kafka port broken, so it now names `java.io.tmpdir`. |
| aarch64 | The tarball's epoll and BoringSSL libraries load on Debian's JDK 17 under qemu-user, and the three Kafka codecs have aarch64 libraries. No node was run there. |
| `examples/` | Builds outside the checkout, with an empty local Maven repository. |
| The status page in Chromium | Checked at 1,200 and 390 px, and with a credential over TLS. |

## Details behind docs/security.md (1.2.0)

### Set up a cluster

The first command creates the authority if there is none, and writes a member directory for the names at which clients and
Prometheus reach the nodes and controllers. Copy it to the nodes and controllers as their security directory. A client needs `ca.crt`
and its credential, and refuses to send a credential without TLS. A node neither starts with nor reloads a certificate that clients would
reject for its advertised host. If a head rejects a credential that most members accept, as with outdated `credential.keys`, the Java client
reports it, and the head [hands over](../docs/failure-detection.md#slow-members-and-overloaded-heads) within about 6 s.
A running process accepts a member's certificate that is valid by its own clock or by the [cluster time](../docs/controllers.md#cluster-time).

### Renew and revoke

Each process checks its member directory every second and applies changes without a restart. If the new files are
invalid or unreadable, it logs the reason, keeps the previous ones and retries. Revocations, credential keys and the TLS
files reload independently of each other. Open connections keep their TLS session. A running process takes no certificate or
credential key while `ca.crt` lists none of the authorities that it uses, as after `certificate create` with a wrong `--authority`.
It refuses a certificate that members would reject, and keeps its revocations while their file is empty or absent: to remove them all, leave a `#` comment.
The Java client reads `ca.crt` for each new connection, and keeps the last valid contents.
A security file is invalid above 1/16 of the heap or 256 MiB, or above one line for each 64 bytes of that limit.
A reload of a node's certificate or keys may end its HTTP `follow` streams with the retryable `UNAVAILABLE`.
[Metrics and alerts](../docs/monitoring.md#alerts) report refused files, and certificates and credentials that are about to expire.
