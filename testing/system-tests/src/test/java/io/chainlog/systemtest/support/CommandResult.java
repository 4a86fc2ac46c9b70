package io.chainlog.systemtest.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What one run of {@code bin/chainlog} printed and returned. */
public record CommandResult(List<String> arguments, int status, String output, String error) {
  public CommandResult assertSuccess() {
    assertThat(status).as("status of %s", this).isZero();
    return this;
  }

  /** Asserts a non-zero status and exactly one line on standard error, with these fragments. */
  public CommandResult assertFailure(String... expectedFragments) {
    assertThat(status).as("status of %s", this).isNotZero();
    assertThat(error.lines()).as("standard error of %s", this).hasSize(1);
    assertThat(error).startsWith("chainlog: ").contains(expectedFragments);
    return this;
  }

  /** Asserts that a server failed, and that the last line of its log has this fragment. */
  public void assertExit(String expectedFragment) {
    assertThat(status).as("status of %s", this).isNotZero();
    assertThat(error.lines().toList().getLast())
        .startsWith("chainlog: ")
        .contains(expectedFragment);
  }

  public List<String> getLines() {
    return assertSuccess().output.lines().toList();
  }

  public List<JsonNode> parseJsonLines() {
    return getLines().stream().map(JsonMapper.shared()::readTree).toList();
  }

  public JsonNode parseJson() {
    List<JsonNode> objects = parseJsonLines();
    assertThat(objects).hasSize(1);
    return objects.getFirst();
  }
}
