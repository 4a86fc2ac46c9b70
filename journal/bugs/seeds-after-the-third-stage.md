# Eight of 20,000 new seeds fail

- **Found by:** the simulator, in the seeds from 133000000 on commit 623f04e4: `testing/simulator/run --first-seed SEED --trace`.

| Seeds | Failure | Cause | State |
| --- | --- | --- | --- |
| 133001453, 133002964, 133003856, 133006255, 133011012 | An accepted loss or an adoption hides committed entries | `last-entries-of-sole-survivor`. Each result names the hidden offsets, one to five. The simulated operator no longer waives this. Whether the disks could have told was not traced. | Open |
| 133006200 | Trimmed, but the object is damaged | The simulator: a trace of its flips shows that a damaged read undid a damaged write, as [once before](seeds-after-the-speed-work.md). | Reads and writes now flip different bits, with the same random draws. The seed passes. |
| 133007159 | Two members in one site for 45 s | The site's only node was named in a fence, and another node stayed the standby, so the rule for fit standbys does not apply. | Open, as `avoided-node-delays-site-spread` |
| 133007986 | A device waits for over 5 s at a gateway that receives nothing from it | A route from that gateway moved the device back, with appends in flight. `LatenessReporter` divides the reported wait of a second attempt by four, whatever the entry's size. | Open, as `resent-append-at-one-way-gateway`. Scaling only entries of 8 KiB or more, as for direct clients, was not tried. |

The last two have no test besides their seeds. A first test for the sites never left its fence.
