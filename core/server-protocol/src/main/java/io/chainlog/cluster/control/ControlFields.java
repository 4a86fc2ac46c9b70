package io.chainlog.cluster.control;

import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.BiConsumer;

/** The fields that both polls and table updates contain. */
final class ControlFields {
  private ControlFields() {}

  static <T> void writeList(ByteBuf output, List<T> elements, BiConsumer<ByteBuf, T> writeElement) {
    output.writeInt(elements.size());
    for (T element : elements) {
      writeElement.accept(output, element);
    }
  }

  /** The order of an enum's constants is part of the format, so a new one goes last. */
  @SuppressWarnings("EnumOrdinal")
  static void writeEnum(ByteBuf output, Enum<?> constant) {
    output.writeByte(constant.ordinal());
  }

  static <T extends Enum<T>> T readEnum(ByteBuf input, T[] constants) {
    int ordinal = input.readUnsignedByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown %s ordinal=%d"
              .formatted(constants[0].getDeclaringClass().getSimpleName(), ordinal));
    }
    return constants[ordinal];
  }

  static void writeIdentity(ByteBuf output, NodeIdentity identity) {
    writeString(output, identity.nodeId());
    output.writeLong(identity.storageId()).writeLong(identity.incarnation());
  }

  static NodeIdentity readIdentity(ByteBuf input) {
    return new NodeIdentity(readString(input), input.readLong(), input.readLong());
  }

  static void writeNode(ByteBuf output, NodeDescriptor node) {
    writeIdentity(output, node.identity());
    writeString(output, node.clientAddress());
    writeString(output, node.peerAddress());
    writeString(output, node.httpAddress());
    writeString(output, node.host());
    writeString(output, node.rack());
  }

  static NodeDescriptor readNode(ByteBuf input) {
    return new NodeDescriptor(
        readIdentity(input),
        readString(input),
        readString(input),
        readString(input),
        readString(input),
        readString(input));
  }
}
