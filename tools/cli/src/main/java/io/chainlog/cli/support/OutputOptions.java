package io.chainlog.cli.support;

import io.chainlog.cluster.admin.AdminJson;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Prints results as text or, with {@code --json}, as one JSON object a line. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print JSON, one object a line.")
  boolean json;

  public boolean isJson() {
    return json;
  }

  /** Prints {@code value}, whose record components become snake-case keys, or its text form. */
  public void printResult(Object value, Supplier<List<String>> textLines) {
    printResults(List.of(value), textLines);
  }

  public void printResults(List<?> values, Supplier<List<String>> textLines) {
    var output = new StandardOutput();
    if (json) {
      values.forEach(value -> output.writeLine(AdminJson.encodeJson(value)));
    } else {
      // Names come from clients and other operators, and must not drive the terminal.
      textLines.get().forEach(line -> output.writeLine(line.replaceAll("\\p{Cntrl}", "?")));
    }
    output.flushOutput();
  }
}
