package io.chainlog.controller.state;

/** A part of the table, with the table version at which nodes last saw it change. */
public record Versioned<T>(T value, long version) {}
