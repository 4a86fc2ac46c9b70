package io.chainlog.controller.planning;

/** The roles that a node should give up because it delays appends much more than its peers. */
public enum Slowness {
  NONE,
  /** It should head no chain. That ends most of its load, and copies nothing. */
  SLOW_HEAD,
  /** It is slow although it heads no chain, so spares should take its replicas. */
  SLOW_MEMBER
}
