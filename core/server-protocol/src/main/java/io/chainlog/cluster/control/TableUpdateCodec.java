package io.chainlog.cluster.control;

import static io.chainlog.cluster.control.ControlFields.readEnum;
import static io.chainlog.cluster.control.ControlFields.writeEnum;
import static io.chainlog.cluster.control.ControlFields.writeList;
import static io.chainlog.protocol.Fields.readList;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The fields of a {@link TableUpdate}, in the format of {@link ControlCodec}. A leader sends one
 * update object to every node, so it is encoded once and then only copied.
 */
final class TableUpdateCodec {
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedUpdate(TableUpdate update, byte[] bytes) {}

  private static final AtomicReferenceArray<EncodedUpdate> CACHE = new AtomicReferenceArray<>(64);

  private TableUpdateCodec() {}

  @SuppressWarnings("ReferenceEquality")
  static void writeUpdate(ByteBuf output, TableUpdate update) {
    int slot = Math.floorMod(update.baseVersion(), CACHE.length());
    EncodedUpdate cached = CACHE.get(slot);
    if (cached != null && cached.update() == update) {
      output.writeBytes(cached.bytes());
      return;
    }
    int startIndex = output.writerIndex();
    output.writeLong(update.baseVersion()).writeLong(update.version());
    writeList(output, update.nodes(), ControlFields::writeNode);
    writeList(output, update.topics(), TableUpdateCodec::writeTopic);
    writeList(output, update.chains(), TableUpdateCodec::writeChain);
    writeList(output, update.controllerAddresses(), Fields::writeString);
    output.writeLong(update.copyLimitBytesPerSecond()).writeLong(update.topicGeneration());
    byte[] bytes = ByteBufUtil.getBytes(output, startIndex, output.writerIndex() - startIndex);
    CACHE.set(slot, new EncodedUpdate(update, bytes));
  }

  static TableUpdate readUpdate(ByteBuf input) {
    return new TableUpdate(
        input.readLong(),
        input.readLong(),
        readList(input, ControlFields::readNode),
        readList(input, TableUpdateCodec::readTopic),
        readList(input, TableUpdateCodec::readChain),
        readList(input, Fields::readString),
        input.readLong(),
        input.readLong());
  }

  static void writeTopic(ByteBuf output, TopicDescriptor topic) {
    Fields.writeString(output, topic.name());
    writeList(output, topic.logIds(), ByteBuf::writeInt);
    output
        .writeInt(topic.chainLength())
        .writeInt(topic.minChainLength())
        .writeLong(topic.retentionBytes())
        .writeLong(topic.retentionMs());
  }

  static TopicDescriptor readTopic(ByteBuf input) {
    return new TopicDescriptor(
        Fields.readString(input),
        readList(input, ByteBuf::readInt),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        input.readLong());
  }

  private static void writeChain(ByteBuf output, ChainConfiguration chain) {
    output.writeInt(chain.logId()).writeLong(chain.epoch());
    writeEnum(output, chain.mode());
    writeList(output, chain.members(), TableUpdateCodec::writeMember);
    writeList(output, chain.learners(), ControlFields::writeIdentity);
    writeList(output, chain.holders(), Fields::writeString);
    output.writeBoolean(chain.requiresLeaseWait()).writeLong(chain.trimOffset());
    writeList(output, chain.deletions(), ByteBuf::writeLong);
  }

  private static ChainConfiguration readChain(ByteBuf input) {
    return new ChainConfiguration(
        input.readInt(),
        input.readLong(),
        readEnum(input, ChainConfiguration.Mode.values()),
        readList(input, TableUpdateCodec::readMember),
        readList(input, ControlFields::readIdentity),
        readList(input, Fields::readString),
        input.readBoolean(),
        input.readLong(),
        readList(input, ByteBuf::readLong));
  }

  private static void writeMember(ByteBuf output, ChainMember member) {
    ControlFields.writeIdentity(output, member.identity());
    writeEnum(output, member.state());
  }

  private static ChainMember readMember(ByteBuf input) {
    return new ChainMember(
        ControlFields.readIdentity(input), readEnum(input, ChainMember.State.values()));
  }
}
