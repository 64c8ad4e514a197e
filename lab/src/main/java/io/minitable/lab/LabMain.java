package io.minitable.lab;

import io.minitable.cli.Main;
import io.minitable.lab.failures.FailureBenchCommand;
import io.minitable.lab.features.FeatureBenchCommand;
import io.minitable.lab.panel.PanelBenchmark;
import io.minitable.lab.sim.SimulateCommand;
import io.minitable.lab.writes.WriteBenchCommand;
import java.util.List;

/** The entry point of {@code bin/minitable} in a checkout. */
public final class LabMain {
    private LabMain() {}

    public static void main(String[] arguments) {
        Main.runWith(
                List.of(
                        WriteBenchCommand.class,
                        FeatureBenchCommand.class,
                        FailureBenchCommand.class,
                        SimulateCommand.class,
                        PanelBenchmark.class),
                arguments);
    }
}
