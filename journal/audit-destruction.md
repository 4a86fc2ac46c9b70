# Audit of the destructive paths

The question: can an acknowledged entry be lost while an intact copy exists, or be stored twice? The auditor wrote none
of the code. All runs used real processes on loopback, without TLS, and SIGKILL instead of power loss.

## First pass

| Run | Result |
| --- | --- |
| 18 reproductions of 1.0.0's deletion defects, and 3 variants | 21 of 21 pass |
| One flipped bit in the last entry of two members, which restart twice before the third | The log waits, and nothing is lost |
| Two empty disks and one flipped bit on the survivor, through the CLI | Only that batch is given up |
| The survivor loses its client index after a trim, through the CLI | 5,000 of 5,000 entries after `accept-data-loss`; their retries add none |
| Five writers, two with random ids. 30% of the files deleted on all nodes but one member; or all disks but the head's emptied, and the head paused or killed during the copy | 6 rounds, 24,360 appends, 1,650 retries: no loss or duplicate |
| The same with retention by size | 5 rounds, 23,130 appends, 1,380 retries: none |
| Directories of 1.0.0 under load, four kills during startup, then copies and restarts, with rising ids | 4 rounds, 55,890 appends, 3,450 retries: none |
| The same with two writers of random ids | 35,974 appends, none lost or duplicated. 16,586 unexpected responses, of which those inspected were `REQUEST_EXPIRED` for ids below 1.0.0's highest trimmed id |

The runs under load found no new defect. All three came from reading, and were then reproduced.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| Two members lose their stream file before a checkpoint lists the log. Both report an undamaged empty log, offset 0 is assigned again, and the third copy is truncated. | Real processes: 9 acknowledged entries lost | Two empty reports count as one. Delaying a replica's first sync until a checkpoint would also work, but would slow every join. |
| A gap at the end of a log took the time of the last entry that the head held, or 0. Retention by age then trimmed the fresh entries before it, which the head had not copied yet. | Simulator: 10 of 10 seeds | The gap takes the current time. |
| A holder that was down when its range was given up in the same epoch was not recognized as diverged. It deleted the only intact copy as surplus. | Real processes | Members report their gaps, and a gap confirms no copy. |

### Open

- A sole survivor that loses both copies of its checkpoint starts empty. Its data files are kept, but no command imports
  them: 3,000 intact entries were on disk, and only an empty log was offered.
- A client with random ids that 1.0.0 has trimmed stays expired after the upgrade, and needs a new client id.
- From reading: the holder of the third defect can rejoin, and then serves entries for which other members answer `OFFSET_LOST`.
- From reading: a table of 1.0.0 has no recorded time, so restoring an old backup of it does not suspend retention by age.
- From reading: with only two hosts polling, every process votes on the time, so one host's clock can win.
