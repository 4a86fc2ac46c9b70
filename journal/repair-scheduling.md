# Repair scheduling

1.0.0 compared a node's free space with one log at a time, and not at all for an urgent repair. On disks that hold one log, two
copies shared a spare and neither finished, or an urgent copy filled the disk of a healthy log.

- **Reservations are in the replicated state.** Deriving them from reports needs no format, but a new leader would see none until
  every node has polled, and a restarted target would lose its space.
- **A log that cannot commit and fits nowhere** could wait for a node, or take a member that copies nothing. The second keeps
  appends on two disks. Without a bound those appends also fill the disk, only later, so the member gets a quarter of the free space.
- **The wait for an absent holder.** The first choice was the time that copying its bytes again takes at 1 GB/s. That added 7 s to
  the 8 s repair of an 8 GiB log in the controller's model, and failed its time limit. It is now 1 s for each 10 GB: nothing below 15 GB,
  200 s at 2 TB. A copy's target gets at least 20 s.
- **Displacement.** A returning target used to need less than half of the spare's remaining bytes, so one at 40% lost to an
  empty spare. Any clear saving now suffices. In the model a restart at 40% copies 1.00 times the log.
  A first version copied 1.25 times when the leader changed during the wait, because the new leader had no report of the absent target and ended the wait.
- **The node's reserve.** The first run on real machines (3.3 GB disks, logs of 1.2 GB) failed before any fault. Reservations counted
  the 1 GiB that a node keeps free as available, so a copy filled the disk, was discarded to free it, and started again: 3.5 GB copied for
  0.6 GB stored. The model's disks had no reserve. Moves out of a shared rack had also put two growing logs on one node within
  seconds of a removal; they now wait 10 s and need headroom.
