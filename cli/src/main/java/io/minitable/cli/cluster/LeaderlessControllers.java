package io.minitable.cli.cluster;

import io.minitable.protocol.ControllerLog;
import io.minitable.protocol.ProbeControllerResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What {@code minitable cluster status} says when the controllers have no leader: why, and what ends that. */
final class LeaderlessControllers {
    private static final Comparator<ControllerLog> BY_END =
            Comparator.comparingLong(ControllerLog::getLastTerm).thenComparingLong(ControllerLog::getLastIndex);

    private LeaderlessControllers() {}

    /** {@code answers} are those of the controllers that are up, and not empty. */
    static String describe(List<ProbeControllerResponse> answers) {
        List<String> silent = answers.getFirst().getAddressesList().stream()
                .filter(address -> answers.stream()
                        .noneMatch(answer -> answer.getNode().getAddress().equals(address)))
                .toList();
        TextTable controllers = new TextTable("CONTROLLER", "TROUBLE");
        answers.forEach(answer -> controllers.add(answer.getNode().getName(), trouble(answer)));
        silent.forEach(address -> controllers.add(address, "it does not answer"));
        return "Without a leader of the controllers, samples cannot be read. Writes go on.\n\n" + controllers + "\n\n"
                + remedy(answers, silent);
    }

    private static String trouble(ProbeControllerResponse answer) {
        if (!answer.hasLog()) {
            return "it has no log";
        }
        ControllerLog log = answer.getLog();
        return "its %s ends at term %d, index %d%s"
                .formatted(
                        log.getDamaged() ? "damaged log" : "log",
                        log.getLastTerm(),
                        log.getLastIndex(),
                        log.getWaitingForCount() == 0
                                ? ""
                                : "; it may not vote until it has heard from "
                                        + String.join(" and ", log.getWaitingForList()));
    }

    private static String remedy(List<ProbeControllerResponse> answers, List<String> silent) {
        String first = silent.isEmpty()
                ? "See that they can reach each other."
                : "Start " + String.join(" and ", silent) + ", with an empty folder if its own is lost.";
        Optional<String> force = answers.stream()
                .filter(answer -> !answer.getLog().getForceToken().isEmpty())
                .max(Comparator.comparing(ProbeControllerResponse::getLog, BY_END))
                .map(best ->
                        " If no leader comes of that, restart %s with --set controller.force_recovery=%s, and the others with empty folders. What only they knew is then lost."
                                .formatted(
                                        best.getNode().getName(), best.getLog().getForceToken()));
        return first
                + force.orElse(
                        answers.stream().anyMatch(ProbeControllerResponse::getHasHistory)
                                ? " None that answers has a state to go on from, so failing that, restore a backup into a new cluster."
                                : "");
    }
}
