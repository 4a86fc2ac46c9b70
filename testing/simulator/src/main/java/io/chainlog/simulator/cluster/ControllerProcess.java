package io.chainlog.simulator.cluster;

import io.chainlog.controller.ControllerCore;
import io.chainlog.simulator.runtime.SimulatedProcess;

/** One run of the production {@link ControllerCore}. */
record ControllerProcess(SimulatedProcess runtime, ControllerCore core) {}
