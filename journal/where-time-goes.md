# Where the time goes

## Questions for separate machines

One 32-core machine cannot carry the main job through gateways with TLS, and its processes share processors and one disk, so it cannot say what a machine of the real job waits for.

1. At full size, how far is an append from the least time that these machines need, which stage takes the rest, and which machines cause the slowest 1%? At which rate does the first resource saturate?
2. Does the next size hold its rate, and what does a lost member cost there?
3. What does the released code measure at full size?

Each needs the size that it names. Eleven small machines first test the measuring scripts and give the unloaded cost of a hop and a sync.
