package io.chainlog.simulator.scenario;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.archive.ArchiveWorkload;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A chain of three whose log has an archive. It is trimmed only by {@link #archiveAndTrim}. */
abstract class ArchivedScenario extends Scenario {
  ArchiveWorkload archive;

  @BeforeEach
  void startArchivedChain() {
    startChain(3);
    runFor(2_000);
    archive = new ArchiveWorkload(cluster);
    archive.startArchiving(operator);
    archive.stopFaults();
    archive.setTrimming(false);
  }

  @AfterEach
  void stopArchivers() {
    archive.close();
  }

  /** Appends entries, the last of which then ends an object. */
  void archiveEntries(int entryCount) {
    appendEntries(entryCount);
    waitUntil("the archive is complete", archive::isComplete);
  }

  void archiveAndTrim(int entryCount) {
    archiveEntries(entryCount);
    archive.setTrimming(true);
    waitUntil(
        "the members have only the last entry",
        () ->
            getMembers().stream()
                .allMatch(node -> getReplica(node).getStartOffset() == log.getCommitOffset() - 1));
    archive.setTrimming(false);
  }

  /** Replaces every server with an empty one, and returns the request for the restore. */
  AdminRequest destroyCluster(long untilMs) {
    archive.stopArchiving();
    operator.setCreatesTopic(false);
    runFor(1_000);
    log.recordLossOfReplicas(new OffsetRange(0, log.getCommitOffset()));
    cluster.replaceCluster();
    cluster.getNodes().forEach(client::closeConnection);
    runFor(5_000);
    return archive.planRestore(untilMs);
  }

  ArchiveObject findObject(long offset) {
    return archive.openLog(0).getObject(offset);
  }

  void deleteDirectory(String directory) {
    MemoryObjectStore store = cluster.getBucket().getStore();
    store.deleteObjects(store.listKeys(directory, "", Integer.MAX_VALUE));
  }

  String findObjectKey(long offset) {
    return findObject(offset).getName().formatKey();
  }

  AdminResponse sendAdminRequest(AdminRequest request) {
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(request, responses::add);
    waitUntil("the controllers have answered", () -> !responses.isEmpty());
    return responses.getFirst();
  }

  List<Response> subscribeFromStart(SimulatedNode node) {
    return client.sendRequest(node, id -> new Request.Subscribe(id, LOG_ID, 0, 1 << 20));
  }

  /** The invariants compare each batch with the reference log. */
  void assertSubscriberGetsAllEntries(SimulatedNode node) {
    List<Response> pushes = subscribeFromStart(node);
    waitUntil(
        "the subscriber has all entries", () -> countEntries(pushes) == log.getCommitOffset());
  }

  static long countEntries(List<Response> pushes) {
    return pushes.stream()
        .flatMap(
            push ->
                push instanceof Response.Entries entries
                    ? entries.batches().stream()
                    : Stream.empty())
        .mapToLong(RecordBatch::getEntryCount)
        .sum();
  }
}
