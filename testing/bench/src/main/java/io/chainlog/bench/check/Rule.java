package io.chainlog.bench.check;

/** The observable consequences of the promises. Each is checked in one place. */
enum Rule {
  ACKNOWLEDGED_ENTRY_IS_STORED("P1", "an acknowledged append is not at its offset"),
  DIGESTS_AGREE("P1", "a log does not hold exactly the appends that a shard recorded"),
  ENTRY_IS_UNIQUE("P2", "a client_id and request_id pair occupies several offsets"),
  DUPLICATE_GETS_ORIGINAL_OFFSET("P2", "a duplicate did not get the original offset"),
  READS_HAVE_NO_GAPS("P3", "a reader got offsets out of sequence"),
  READERS_AGREE("P3", "two reads of one offset returned different entries"),
  ENTRY_WAS_SENT("P3", "a log holds an entry that no client sent to it"),
  ANSWER_IS_CURRENT("P4", "an answer does not reflect an earlier acknowledgement or answer"),
  ANSWER_IS_COMMITTED("P4", "an answer shows an entry that was never committed"),
  REFUSAL_CHANGES_NOTHING("P5", "a refused append is in the log"),
  OFFSET_IS_ACKNOWLEDGED_ONCE("P6", "one offset was acknowledged for two different appends"),
  OFFSETS_FOLLOW_SUBMISSION("P7", "a client's appends have offsets out of submission order");

  final String promise;
  final String summary;

  Rule(String promise, String summary) {
    this.promise = promise;
    this.summary = summary;
  }
}
