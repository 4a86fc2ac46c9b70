package io.chainlog.cli.support;

import io.chainlog.client.ReadPosition;
import io.chainlog.server.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsers of option values. */
public final class Converters {
  private Converters() {}

  public static void registerConverters(CommandLine commandLine) {
    commandLine.registerConverter(
        Duration.class, text -> convertValue(() -> Units.parseDuration(text)));
    commandLine.registerConverter(Instant.class, Converters::parseTime);
    commandLine.registerConverter(
        ReadPosition.class, text -> convertValue(() -> ReadPosition.parsePosition(text)));
  }

  /** Parses a size with an optional unit. */
  public static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return convertValue(() -> Units.parseBytes(text));
    }
  }

  /** Parses an offset, a count or a request id. */
  public static final class NonNegative implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      String error = "'%s' is not an integer from 0 to %d".formatted(text, Long.MAX_VALUE);
      try {
        long value = Long.parseLong(text);
        if (value < 0) {
          throw new TypeConversionException(error);
        }
        return value;
      } catch (NumberFormatException _) {
        throw new TypeConversionException(error);
      }
    }
  }

  /** A time needs its zone, because the client's and the operator's zones may differ. */
  private static Instant parseTime(String text) {
    try {
      return text.contains(":")
          ? OffsetDateTime.parse(text).toInstant()
          : Instant.now().minus(Units.parseDuration(text));
    } catch (DateTimeParseException | IllegalArgumentException _) {
      throw new TypeConversionException(
          "'%s' is neither a time with a zone, such as 2027-01-31T08:00:00Z, nor an age, such as 15m"
              .formatted(text));
    }
  }

  private static <T> T convertValue(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
