/** The format and the reader of the snapshots that hold the compacted part of a log. */
package io.chainlog.client.snapshot;
