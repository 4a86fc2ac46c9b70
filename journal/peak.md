# Gateways or larger heads at peak

## Question for separate machines

At 21,000 appends/s from 12,000 devices to one log, a lost head cost release 1.1.0 0.8 to 3.8 s on 4-core machines. One machine cannot show which remedy is better: the generator, the
gateways and the nodes then share cores, and the generator's own delay was most of each wait. At equal total cores, do four 4-core nodes behind four 4-core gateways have a shorter
worst wait than four 8-core nodes with direct connections, and does either reach 300 ms?

The smallest cluster that answers it has those 12 machines, three controllers and four load machines.
