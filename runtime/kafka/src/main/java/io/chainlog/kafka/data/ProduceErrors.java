package io.chainlog.kafka.data;

import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** The Kafka error codes of failed batches. */
final class ProduceErrors {
  private ProduceErrors() {}

  static Errors convertFailure(Throwable failure) {
    return Results.convertFailure(failure, ProduceErrors::convertCode);
  }

  /** Returns whether a producer gives the batch up, after which it raises its epoch. */
  static boolean isPermanent(Throwable failure) {
    Errors error = convertFailure(failure);
    return error != Errors.DUPLICATE_SEQUENCE_NUMBER
        && !(error.exception() instanceof RetriableException);
  }

  private static Errors convertCode(ErrorCode code) {
    return switch (code) {
      // After OUT_OF_ORDER_SEQUENCE_NUMBER, a client would renumber batches of unknown outcome.
      case PREDECESSOR_MISSING, QUOTA_EXCEEDED -> Errors.NOT_ENOUGH_REPLICAS;
      case PAYLOAD_TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
      // The batch was stored and trimmed. Clients treat this code as success without an offset.
      case REQUEST_EXPIRED -> Errors.DUPLICATE_SEQUENCE_NUMBER;
      case REQUEST_UNDECIDABLE -> Errors.UNKNOWN_SERVER_ERROR;
      // kafka-python reuses a failed batch's sequence, and takes a new id only after this code.
      case REQUEST_ID_REUSED -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case INVALID_ARGUMENT -> Errors.INVALID_RECORD;
      case PERMISSION_DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
      case UNKNOWN_TOPIC, UNKNOWN_LOG -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      // This includes UNSUPPORTED_VERSION from a head that has yet to learn of a finalized upgrade.
      default -> Errors.REQUEST_TIMED_OUT;
    };
  }
}
