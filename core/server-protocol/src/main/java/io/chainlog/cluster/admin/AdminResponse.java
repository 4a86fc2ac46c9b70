package io.chainlog.cluster.admin;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.chainlog.cluster.TopicDescriptor;
import java.util.List;

/** The answer to an {@link AdminRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface AdminResponse {
  record Status(ClusterStatus status) implements AdminResponse {}

  record Topics(List<TopicDescriptor> topics) implements AdminResponse {}

  /** The current values from which a caller derives an {@link AdminCondition}. */
  record Revision(long revision, long timeMs) implements AdminResponse {}

  /** The most recent changes by operators, oldest first. */
  record History(List<AdminChange> changes) implements AdminResponse {}

  /**
   * The answer to a request for a change.
   *
   * @param applied false for a preview; otherwise the change has committed
   * @param effects one sentence for each effect
   */
  record Result(boolean applied, List<String> effects) implements AdminResponse {}

  /** {@code reasons} has one sentence for each log that would stop accepting appends. */
  record StopSafety(boolean safe, List<String> reasons) implements AdminResponse {}

  /** {@code message} names the cause and the value. */
  record Failure(Code code, String message) implements AdminResponse {}

  /** The kind of a {@link Failure}. */
  enum Code {
    /** No leader decided the request, or its outcome is unknown. It is safe to send it again. */
    UNAVAILABLE,
    INVALID_ARGUMENT,
    NOT_FOUND,
    /** The state of the cluster does not allow the request now. */
    FAILED_PRECONDITION
  }
}
