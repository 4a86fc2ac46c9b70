# A disk queue with a zeroed manifest lost a segment silently

- **Id:** known-6
- **Found by:** A model tester of 1.2.0.
- **Symptom:** With its segment deleted and its manifest zeroed or truncated, 0 of 100 events arrived, and no damage was listed.
- **Cause:** A slot of zeros meant "free", and nothing recorded the length of the file.
- **Fix:** Queue format 4: a free slot has a marker, and one slot holds the number of slots. That slot can have any index, so a manifest of format 3 converts in place. The identity changes only once the manifest is durable.
- **Test:** `QueueDamageTest.reportsALostSegmentWhoseSlotIsZeroedOrCutOff`, and `opensAQueueOfRelease120WithoutDamage`.
- **Rerun:** `queue_zeroed_slot.py` holds.
- **Cost:** Release 1.2.0 cannot open a converted queue. Damage to the new slot is reported even if no segment is lost.
