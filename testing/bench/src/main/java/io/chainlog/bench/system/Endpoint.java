package io.chainlog.bench.system;

import java.util.HashMap;
import java.util.Map;

/**
 * How clients reach the logs of a run.
 *
 * @param settings interpreted by the {@link TargetSystem}
 */
public record Endpoint(String bootstrap, String topic, Map<String, String> settings) {
  public Endpoint withSetting(String key, String value) {
    var nextSettings = new HashMap<>(settings);
    nextSettings.put(key, value);
    return new Endpoint(bootstrap, topic, nextSettings);
  }
}
