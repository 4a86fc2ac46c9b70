package io.chainlog.gateway;

/** Tells a gateway that its table is current, so that it can deny that a topic exists. */
public interface TableConfirmer {
  /**
   * Runs one action on the core's thread: {@code successAction} once the core has every table
   * update that committed before this call, or {@code failureAction} without a controller majority.
   */
  void confirmTable(Runnable successAction, Runnable failureAction);
}
