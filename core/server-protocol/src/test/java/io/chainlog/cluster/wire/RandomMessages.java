package io.chainlog.cluster.wire;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Creates messages with random fields from their declarations, so that tests cover new fields. */
public final class RandomMessages {
  private RandomMessages() {}

  /** Returns one instance of each record of the sealed interface {@code type}. */
  public static <T> List<T> createMessages(Class<T> type, long seed) {
    var random = new Random(seed);
    return listVariants(type).stream()
        .map(variant -> type.cast(createValue(variant, random)))
        .toList();
  }

  public static RecordBatch createBatch(Random random) {
    ByteBuf bytes = Unpooled.buffer().writeZero(RecordBatch.HEADER_BYTES);
    int entryCount = random.nextInt(4);
    for (int index = 0; index < entryCount; index++) {
      bytes.writeBytes(EntryFormat.encodeEntry(new byte[] {'c'}, index, createBytes(random)));
    }
    return RecordBatch.sealBatch(
        ByteBufUtil.getBytes(bytes), entryCount, 1, random.nextInt(1000), random.nextLong());
  }

  private static List<Class<?>> listVariants(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(subtype -> listVariants(subtype).stream())
            .toList()
        : List.of(type);
  }

  private static Object createValue(Type genericType, Random random) {
    if (genericType instanceof ParameterizedType list) {
      return Stream.generate(() -> createValue(list.getActualTypeArguments()[0], random))
          .limit(random.nextInt(4))
          .toList();
    }
    Class<?> type = (Class<?>) genericType;
    if (type.isEnum()) {
      return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
    } else if (type.isSealed()) {
      List<Class<?>> variants = listVariants(type);
      return createValue(variants.get(random.nextInt(variants.size())), random);
    }
    return switch (type.getSimpleName()) {
      case "long", "Long" -> random.nextLong() >> random.nextInt(Long.SIZE);
      case "int", "Integer" -> random.nextInt() >> random.nextInt(Integer.SIZE);
      case "boolean", "Boolean" -> random.nextBoolean();
      case "String" -> "nöde".repeat(random.nextInt(3));
      case "byte[]" -> createBytes(random);
      case "RecordBatch" -> createBatch(random);
      default -> createRecord(type, random, Map.of());
    };
  }

  /** {@code fixedValues} replaces the random values of the components that it names. */
  public static <T> T createRecord(Class<T> type, Random random, Map<String, Object> fixedValues) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      return type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              components.stream()
                  .map(
                      component ->
                          fixedValues.getOrDefault(
                              component.getName(), createValue(component.getGenericType(), random)))
                  .toArray());
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot create " + type, exception);
    }
  }

  private static byte[] createBytes(Random random) {
    var bytes = new byte[random.nextInt(100)];
    random.nextBytes(bytes);
    return bytes;
  }
}
