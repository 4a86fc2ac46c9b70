# The limits on separate machines

## Questions

One machine has no hosts that withhold processors, no hops of milliseconds and only one disk, so it cannot answer these.

1. How long do the machines stall, and which of those stalls remove members? The simulator's noise needs that distribution.
2. Do the changes for the worst wait hold there, against 1.2.0 on the same machines? That includes a site that is cut off, devices that are cut off, and disks that are all too slow.
3. At which rate does an eighth of the full size saturate, and does it recover from twice that rate?
4. Once an eighth passes: what does each single fault cost at full size, and [where does the time go](where-time-goes.md)?

An eighth of the full size answers the first three: 12 nodes, 9 gateways, 3 controllers and 7 load machines. The third needs 21 load machines, or they would saturate first.
