package io.chainlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.bench.workload.Fault.Action;
import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  @Test
  void usesDocumentedDefaultsForOmittedKeys() {
    Workload workload = WorkloadParser.parseWorkload("{}");

    assertThat(workload.cluster())
        .isEqualTo(new Workload.ClusterSize(6, 3, 64, 3, false, true, List.of(), 0));
    assertThat(workload.clients())
        .isEqualTo(new Workload.Clients(1000, 1, 1, 0, Workload.RequestIdOrder.SEQUENTIAL, 0, 0));
    assertThat(workload.readers()).isEqualTo(new Workload.Readers(3, 0, 0, 100, 100));
    assertThat(workload.payloadBytes()).isEqualTo(new Workload.PayloadBytes(1024, 1024));
    assertThat(workload.phases())
        .extracting(Workload.Phase::appendsPerS)
        .containsExactly(50_000.0, 400_000.0);
    assertThat(workload.faults()).isEmpty();
  }

  @Test
  void acceptsEveryShippedWorkload() {
    List<Path> files =
        FileTrees.listFiles(Path.of("workloads")).stream()
            .filter(file -> file.toString().endsWith(".json"))
            .toList();

    assertThat(files).isNotEmpty();
    for (Path file : files) {
      Workload workload = WorkloadParser.parseWorkload(WorkloadParser.readWorkloadJson(file, null));
      assertThat(file.getFileName()).hasToString(workload.name() + ".json");
    }
  }

  @Test
  void ignoresByteOrderMarkCommentsAndCrlf(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("w.json"), "\ufeff{\r\n\r\n// note\r\n\"seed\": 5}\r\n");

    assertThat(WorkloadParser.readWorkloadJson(file, null)).isEqualTo("{\"seed\":5}");
    assertThat(WorkloadParser.readWorkloadJson(file, 9L)).isEqualTo("{\"seed\":9}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"sead": 1}                                            | unknown key sead
          {"clients": {"cont": 1}}                               | unknown key clients.cont
          {"clients": {"count": 0}}                              | clients.count is 0
          {"clients": {"count": 1.5}}                            | clients.count is 1.5
          {"clients": {"ids_per_client": 2000}}                  | clients.ids_per_client is 2000
          {"clients": {"logs_per_client": 65}}                   | clients.logs_per_client is 65
          {"clients": {"request_ids": "random"}}                 | clients.request_ids is "random"
          {"clients": []}                                        | clients is []
          {"cluster": {"nodes": 2}}                              | cluster.chain_length is omitted
          {"payload_bytes": {"min": 9, "max": 8}}                | payload_bytes.max is 8
          {"log_skew": "high"}                                   | log_skew is "high"
          {"phases": []}                                         | phases is []
          {"phases": [{"duration_s": 1, "appends_per_s": "all"}]}| phases[0].appends_per_s is "all"
          {"phases": [{"appends_per_s": 1}]}                     | phases[0].duration_s is omitted
          {"faults": [{"at_s": 31, "action": "kill"}]}           | faults[0].at_s is 31
          {"faults": [{"at_s": 1, "action": "melt"}]}            | faults[0].action is "melt"
          {"faults": [{"at_s": 1, "action": "rollback"}]}        | faults[0].age_s is omitted
          {"faults": [{"at_s": 1, "action": "kill", "age_s": 1}]}| unknown key faults[0].age_s
          {"faults": [{"at_s": 1, "action": "kill", "target": "head:64"}]} | faults[0].target is "head:64"
          {"random_faults": {"actions": ["melt"]}}               | random_faults.actions is ["melt"]
          {"faults": [{"at_s": 1, "action": "slow_network"}]}    | faults[0].delay_ms is omitted
          {"faults": [{"at_s": 1, "action": "stutter", "pause_ms": 9, "period_ms": 9}]} | faults[0].pause_ms is 9
          {"seed": 1, "seed": 2}                                 | seed
          {"seed":                                               | invalid JSON at line 1
          []                                                     | workload is []
          """)
  void namesTheKeyOfAnInvalidValue(String json, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadParser.parseWorkload(json))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void sortsFaultsAndAcceptsListsOfTargets() {
    List<Fault> faults =
        WorkloadParser.parseWorkload(
                """
                {"faults": [
                  {"at_s": 9, "action": "isolate", "target": "tail:3", "from": "clients", "duration_s": 2},
                  {"at_s": 2, "action": "kill", "target": ["head:hottest", "controller:leader"]}]}
                """)
            .faults();

    assertThat(faults)
        .extracting(Fault::formatTargets)
        .containsExactly("head:hottest,controller:leader", "tail:3");
    assertThat(faults).extracting(Fault::durationS).containsExactly(null, 2.0);
    assertThat(faults.getLast().from()).isEqualTo(Fault.Traffic.CLIENTS);
  }

  @Test
  void drawsRandomFaultsFromTheSeedWithinTheFaultModel() {
    String json =
        "{\"seed\": %d, \"phases\": [{\"duration_s\": 1800, \"appends_per_s\": 1}], \"random_faults\": {}}";
    List<Fault> faults = WorkloadParser.parseWorkload(json.formatted(1)).faults();

    assertThat(WorkloadParser.parseWorkload(json.formatted(1)).faults()).isEqualTo(faults);
    assertThat(WorkloadParser.parseWorkload(json.formatted(2)).faults()).isNotEqualTo(faults);
    assertThat(faults)
        .extracting(Fault::action)
        .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(Action.STUTTER, Action.SLOW_NETWORK)));
    assertThat(faults)
        .filteredOn(fault -> EnumSet.of(Action.WIPE, Action.ROLLBACK).contains(fault.action()))
        .allMatch(
            fault -> fault.whenWhole() && fault.targets().size() == 1 && fault.durationS() != null);
  }
}
