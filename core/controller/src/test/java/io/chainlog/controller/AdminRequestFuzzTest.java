package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.admin.AdminHistory;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.protocol.MalformedDataException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** No admin request ends a controller, whatever values its JSON has. */
class AdminRequestFuzzTest {
  private static final int REQUEST_COUNT = 600;
  private static final List<String> STRINGS =
      List.of(
          ModelCluster.TOPIC,
          ModelCluster.TOPIC,
          ModelCluster.TOPIC,
          "checkpoints",
          "other",
          "n0",
          "n1",
          "",
          "*",
          "a:1",
          "%s\n",
          "\ud800",
          "file:///archive",
          "s3://",
          "cleanup.policy",
          "compact",
          "-1",
          "x".repeat(70_000));
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          0L,
          0L,
          1L,
          2L,
          3L,
          -1L,
          1000L,
          1L << 30,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private Random random;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersOrRejectsRandomRequests(int seed) {
    random = new Random(seed);
    ModelCluster cluster = ModelCluster.startCluster(4, 2, 1 << 20);
    var responses = new ArrayList<AdminResponse>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      Class<?> type = drawElement(List.of(AdminRequest.class.getPermittedSubclasses()));
      Map<String, Object> fields = drawRecord(type);
      fields.put("type", type.getSimpleName());
      AdminRequest request;
      try {
        request = AdminJson.decodeRequest(JsonMapper.shared().writeValueAsString(fields));
      } catch (MalformedDataException _) {
        continue;
      }
      cluster.core.handleAdmin(request, responses::add);
      cluster.runFor(20);
    }

    assertThat(responses)
        .hasSizeGreaterThan(REQUEST_COUNT / 3)
        .anyMatch(response -> response instanceof AdminResponse.Result result && result.applied())
        .filteredOn(response -> AdminJson.encodeJson(response).contains("internal error"))
        .isEmpty();
  }

  @Test
  void rejectsANullElement() {
    String json =
        """
        {"type":"ConfigureTopic","topic":"t","changes":{"assignments":[null]},
         "retention_bytes":null,"retention_ms":null,"preview":true}
        """;

    assertThat(AdminJson.decodeRequest(json.replace("[null]", "[]"))).isNotNull();
    assertThatThrownBy(() -> AdminJson.decodeRequest(json))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void answersARequestWhosePlanningFails() {
    AdminResponse response =
        new AdminHistory(new ClusterState())
            .planCall(
                new AdminCall(new AdminRequest.Rebalance(false)),
                0,
                false,
                _ -> {
                  throw new ArithmeticException("overflow");
                })
            .response();

    assertThat(((AdminResponse.Failure) response).message()).contains("not applied", "overflow");
  }

  private Map<String, Object> drawRecord(Class<?> type) {
    var fields = new LinkedHashMap<String, Object>();
    for (RecordComponent component : type.getRecordComponents()) {
      fields.put(
          PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName()),
          drawValue(component.getGenericType()));
    }
    return fields;
  }

  private Object drawValue(Type type) {
    if (random.nextInt(40) == 0) {
      return null;
    }
    if (type instanceof ParameterizedType generic) {
      Type elementType = List.of(generic.getActualTypeArguments()).getLast();
      return Stream.generate(() -> drawValue(elementType)).limit(random.nextInt(3)).toList();
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isRecord()) {
      return drawRecord(rawType);
    } else if (rawType.isEnum()) {
      return JsonMapper.shared().valueToTree(drawElement(List.of(rawType.getEnumConstants())));
    } else if (rawType == boolean.class) {
      return random.nextBoolean();
    }
    return rawType == String.class ? drawElement(STRINGS) : drawElement(NUMBERS);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
