package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.transport.security.Permissions.Action;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PermissionsTest {
  @Test
  void letsReadersOfATopicReadItsSnapshotsAndOnlyNodesWriteThem() {
    var owner = new Permissions(Set.of(Action.values()), List.of("tariffs"), "*");
    var device = new Permissions(Set.of(Action.APPEND), List.of("*"), "*");

    assertThat(owner.allowsAction(Action.READ, "tariffs~snapshot")).isTrue();
    assertThat(owner.allowsAction(Action.READ, "parcels~snapshot")).isFalse();
    assertThat(owner.allowsAction(Action.APPEND, "tariffs~snapshot")).isFalse();
    assertThat(device.allowsAction(Action.APPEND, "tariffs~snapshot")).isFalse();
    assertThat(Permissions.UNRESTRICTED.allowsAction(Action.APPEND, "tariffs~snapshot")).isTrue();
  }
}
