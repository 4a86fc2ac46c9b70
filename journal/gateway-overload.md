# One slow head behind gateways

**Problem.** In the first run with 500,000 client ids and 1,024 logs, one starved head saturated at 700,000 appends/s. Twelve seconds later the goodput of all logs was near 0, and devices resent 5 million appends a second.

## Cause

A device that routes by key soon has an append on every slow log, and nearly each of its appends is a stream of its own. All limits were for one stream, and all moves for one late append.
I took the mechanisms from the code and the gateways' counters, and then reproduced each alone. One gateway counted 6,400 takeovers in 15 s, with about 230 devices.

| Mechanism | Change | Simulated, before; after |
| --- | --- | --- |
| A busy head answers its followers before its gateways. So every gateway concluded that only its own link had failed, and handed its devices over. Each then resent its whole backlog, and the former gateway kept the copies. | The threshold grows by four times the link's recent silences that ended. | 110 resends at a stall of 200 ms; none up to 800 ms |
| The spare saw the same silence, and handed them back. | No handover within 5 s of a swap | 342 takeovers of 60 devices in 2.5 s; at most 60 |
| A spare took over a device with one log late for 1 s. It had no appends for that log, so the log looked healthy. | A device's wait counts from the gateway's last acknowledgement for any log. The spare needs a head that answers its own appends. | 12 resends; none |
| Stuck logs filled a gateway's memory, and it refused appends to all logs. | A log with an append older than 1 s leaves a quarter to the others. | Refused; forwarded |
| Each refused append retried five times a second. | `RetryBudget`, for each connection | 57,629 attempts of 1,000 streams in 10 s; at most 1,150 |

The next run on separate machines held 1,000,000 appends/s through all faults, with at most 85,000 resends in a second and about 200 takeovers a second at peak.
The nodes' lookups and the placement had changed too, so it does not show what these changes gain alone.

## Rejected

- **Stop reading a device's socket.** Its appends to healthy logs are behind the others on that socket.
- **A probe append for each log.** A device with 100 slow logs would still send 500 retries a second.
- **A reserved time for each retry.** A backlog of 1,000 would drain for 100 s after the overload. Acknowledged retries earn two more instead.

## Cost

A gateway that loses its link to one head keeps a device for up to 5 s if that device has just swapped its gateways. If it loses all members of a log and serves others, the device moves after the gateway's 5 s without a head, and no longer after 1 s.
A former gateway still forwards the appends of a device that has moved.
