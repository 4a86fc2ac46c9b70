package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Power loss, corruption and failing disks. */
class StorageScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void keepsAcknowledgedEntriesOnAnySingleMemberAfterPowerLoss() {
    startChain(3);
    SimulatedNode survivor = loop.drawElement(getMembers());
    survivor.setDiskLatencyNanos(EventLoop.convertMillis(20));
    appendEntries(loop.getRandom().nextInt(1, 100));

    cluster.getConsensus().getControllers().forEach(controller -> controller.crashProcess(true));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().stream()
        .filter(node -> !node.equals(survivor))
        .forEach(SimulatedNode::wipeDisk);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void findsNoDamageAfterPowerLossAtTheSwitchToANewDataFile() {
    startChain(2);
    List<String> initialFiles = nodeA.getDirectory().listFiles();
    for (int index = 0; index < 1_000; index++) {
      loop.schedule(EventLoop.convertMillis(index), () -> sendAppend(nodeA, createRequestId()));
    }
    waitUntil(
        "A has created a data file",
        () ->
            nodeA.getDirectory().listFiles().stream()
                .anyMatch(name -> name.endsWith(".stream.data") && !initialFiles.contains(name)));

    isolateFromServers(nodeA);
    nodeA.rollBackDisk(nodeA.getDirectory().copySyncedState());
    nodeA.startProcess();

    assertThat(getReplica(nodeA).hasDamagedSuffix()).as("hasDamagedSuffix").isFalse();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void repairsAnotherDamagedEntryOnEachMember() throws IOException {
    startChain(3);
    appendPastCache();

    corruptEntry(nodeA, 0, EntryFormat.HEADER_BYTES);
    corruptEntry(nodeB, 10, EntryFormat.HEADER_BYTES);
    corruptEntry(nodeC, 20, EntryFormat.HEADER_BYTES);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void sendsNoBatchAfterDamagedOneThatStartsDiskRead() throws IOException {
    startChain(3);
    appendPastCache();
    corruptEntry(nodeB, loop.getRandom().nextInt(4, 12), EntryFormat.HEADER_BYTES);

    // The initial credit sets the size of each disk read, here to a few batches.
    var subscriptionId = new int[1];
    List<Response> responses =
        client.sendRequest(
            nodeB,
            id -> {
              subscriptionId[0] = id;
              return new Request.Subscribe(id, LOG_ID, 0, 400);
            });
    client.sendRequest(nodeB, _ -> new Request.GrantCredit(subscriptionId[0], LOG_ID, 1 << 20));
    runFor(2000);

    long nextOffset = 0;
    for (Response response : responses) {
      if (response instanceof Response.Entries entries) {
        for (RecordBatch batch : entries.batches()) {
          assertThat(batch.getFirstOffset()).isEqualTo(nextOffset);
          nextOffset = batch.getEndOffset();
        }
      }
    }
    assertThat(nextOffset).isGreaterThanOrEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsLastEntryThatIsDamagedOnTheRestartedHead() throws IOException {
    startChain(3);
    cluster.getNodes().forEach(SimulatedNode::losePower);

    corruptEntry(nodeA, 2, EntryFormat.HEADER_BYTES);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void repairsDamagedLengthFieldAfterRestart() throws IOException {
    startChain(3);
    appendPastCache();
    cluster.getNodes().forEach(SimulatedNode::crashProcess);

    corruptEntry(nodeA, 50, 0);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsEntriesWhenMetadataOfRemovedMemberIsDamaged() throws IOException {
    startChain(3);
    appendPastCache();
    nodeC.crashProcess();
    waitForMembers(nodeA, nodeB);
    MemoryDirectory directory = nodeC.getDirectory();
    List<String> metadataFiles =
        directory.listFiles().stream().filter(name -> !name.endsWith(".data")).toList();
    directory.corruptFile(loop.drawElement(metadataFiles), loop.getRandom());
    dropMessagesTo(nodeC, PeerMessage.class);

    nodeC.startProcess();
    runFor(70_000);

    assertThat(getMembers()).doesNotContain(nodeC);
    assertThat(findEntryPositions(nodeC, 0)).isNotEmpty();
    assertRecovery();
  }

  /** The other batch has a valid checksum of its own, like one of another log. */
  @RepeatedTest(SEED_COUNT)
  void repairsBatchThatMisdirectedWriteHasReplaced() {
    startChain(3);
    appendPastCache();
    nodeB.crashProcess();
    for (RecordDamage.StoredBatch stored : RecordDamage.listBatches(nodeB.getDirectory())) {
      RecordBatch batch = stored.record().batch();
      if (batch.getFirstOffset() == 1) {
        RecordBatch otherBatch =
            RecordBatch.sealBatch(
                batch.getBytes().clone(), 1, batch.getEpoch(), 1, batch.getTimestampMs() + 1);
        nodeB
            .getDirectory()
            .overwriteBytes(
                stored.fileName(), stored.record().getPayloadPosition(), otherBatch.getBytes());
      }
    }

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void stopsWithoutAcknowledgementAfterFailedSync() {
    startChain(2);

    nodeB.failSyncs();

    assertAppendsWait();
    assertThat(nodeB.isRunning()).isFalse();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAppendsAndServesReadsWhileTheDiskIsFull() {
    startChain(2);

    nodeB.fillDisk(100_000);
    runFor(3_000);

    assertThat(((Response.Refused) waitForResponse(sendAppend(nodeA, createRequestId()))).code())
        .isEqualTo(ErrorCode.DISK_FULL);
    assertThat(
            waitForResponse(client.sendRequest(nodeB, id -> new Request.Read(id, LOG_ID, 0, 9, 9))))
        .isInstanceOf(Response.Entries.class);
    assertRecovery();
  }

  private record FilePosition(String fileName, int position) {}

  /** Inverts the byte at {@code byteIndex} of the entry at {@code offset}. */
  private void corruptEntry(SimulatedNode node, long offset, int byteIndex) throws IOException {
    List<FilePosition> positions = findEntryPositions(node, offset);
    assertThat(positions).isNotEmpty();
    for (FilePosition found : positions) {
      var bytes = new byte[1];
      node.getDirectory().readFile(found.fileName, found.position + byteIndex, bytes);
      bytes[0] ^= (byte) 0xff;
      node.getDirectory().writeFile(found.fileName, found.position + byteIndex, List.of(bytes));
      node.getDirectory().syncFile(found.fileName);
    }
  }

  private List<FilePosition> findEntryPositions(SimulatedNode node, long offset)
      throws IOException {
    byte[] entry = Payloads.encodeEntry(log.getEntry(offset).key(), 0);
    var positions = new ArrayList<FilePosition>();
    for (String name : node.getDirectory().listFiles()) {
      var bytes = new byte[Math.toIntExact(node.getDirectory().getFileSize(name))];
      node.getDirectory().readFile(name, 0, bytes);
      int position =
          new String(bytes, StandardCharsets.ISO_8859_1)
              .indexOf(new String(entry, StandardCharsets.ISO_8859_1));
      if (position >= 0) {
        positions.add(new FilePosition(name, position));
      }
    }
    return positions;
  }
}
