package io.chainlog.bench.system;

import java.util.Map;

/**
 * How clients reach the logs of a run.
 *
 * @param settings interpreted by the {@link TargetSystem}
 */
public record Endpoint(String bootstrap, String topic, Map<String, String> settings) {}
