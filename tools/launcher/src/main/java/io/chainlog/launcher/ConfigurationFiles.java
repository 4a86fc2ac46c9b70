package io.chainlog.launcher;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes the configuration files of local processes, in the format that deployments use. */
final class ConfigurationFiles {
  private ConfigurationFiles() {}

  static void writeNodeConfiguration(
      LocalProcess node,
      String site,
      List<LocalProcess> controllers,
      Map<String, String> overrides) {
    Map<String, String> settings = createCommonSettings(node, site);
    // Placement then behaves as it does on separate machines.
    settings.put("host", node.getId());
    settings.put("data-dir", node.getDataDirectory().toString());
    writeListenerConfiguration(node, settings, controllers, overrides);
  }

  static void writeGatewayConfiguration(
      LocalProcess gateway,
      String site,
      List<LocalProcess> controllers,
      Map<String, String> overrides) {
    writeListenerConfiguration(
        gateway, createCommonSettings(gateway, site), controllers, overrides);
  }

  private static void writeListenerConfiguration(
      LocalProcess process,
      Map<String, String> settings,
      List<LocalProcess> controllers,
      Map<String, String> overrides) {
    settings.put("client-address", process.getAddress());
    settings.put("peer-address", process.getPeerAddress());
    settings.put(
        "controllers",
        controllers.stream().map(LocalProcess::getAddress).collect(Collectors.joining(",")));
    settings.putAll(overrides);
    PropertiesFiles.writeProperties(process.getConfigurationFile(), settings);
  }

  static void writeControllerConfiguration(
      LocalProcess controller,
      String site,
      List<LocalProcess> controllers,
      Map<String, String> overrides) {
    Map<String, String> settings = createCommonSettings(controller, site);
    settings.put("data-dir", controller.getDataDirectory().toString());
    settings.put(
        "peers",
        controllers.stream().map(ConfigurationFiles::formatPeer).collect(Collectors.joining(",")));
    settings.putAll(overrides);
    PropertiesFiles.writeProperties(controller.getConfigurationFile(), settings);
  }

  private static Map<String, String> createCommonSettings(LocalProcess process, String site) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("id", process.getId());

    settings.put("http-address", process.getHttpAddress());
    if (!site.isEmpty()) {
      settings.put("site", site);
    }
    return settings;
  }

  private static String formatPeer(LocalProcess controller) {
    String raftPort = controller.getPeerAddress().substring(Ports.HOST.length());
    return controller.getId() + "=" + controller.getAddress() + raftPort;
  }
}
