/** Compaction of logs: it writes what it keeps to a snapshot log, and trims the original. */
package io.chainlog.compaction;
