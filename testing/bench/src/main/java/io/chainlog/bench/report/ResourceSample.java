package io.chainlog.bench.report;

/**
 * The local processes at one time. CPU seconds and requests are running totals; the other figures
 * are those of the process with the highest value.
 */
public record ResourceSample(
    double timeS,
    double nodeCpuS,
    double controllerCpuS,
    double generatorCpuS,
    long controllerRequests,
    Usage node,
    Usage controller,
    double gatewayCpuS) {

  /** The size of a process. */
  public record Usage(long rssMib, int threads, int descriptors) {
    public static final Usage NONE = new Usage(0, 0, 0);

    public Usage combineMaxima(Usage other) {
      return new Usage(
          Math.max(rssMib, other.rssMib),
          Math.max(threads, other.threads),
          Math.max(descriptors, other.descriptors));
    }
  }
}
