# Leases outlived a system suspend

`System.nanoTime` is `CLOCK_MONOTONIC`, which stops while Linux is suspended. A resumed head therefore still counted its lease as valid (P6).

`BootClock` reads `CLOCK_BOOTTIME` through the foreign function interface, and the schedulers of nodes and controllers and the credential clock use it.
Timers still run on Netty's clock, so after a suspend they are late, as after a pause. On a loaded machine a call took 57 to 65 ns against 35 to 37 for `nanoTime`.

The poll responder compared times from two callers, of which one read `nanoTime`. The two clocks agree until the first suspend, so no test would have shown it.
`BootClock` therefore has an origin of its own.

The test uses a time namespace, which offsets only `CLOCK_BOOTTIME`. No real suspend was tested. A hypervisor that stops a guest's clocks remains an assumption.
