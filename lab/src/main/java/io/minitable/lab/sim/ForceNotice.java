package io.minitable.lab.sim;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The notice of a force, read as an operator would. What it does not give up has to survive. */
record ForceNotice(String text) {
    private static final Pattern SURVIVOR =
            Pattern.compile("its writes after (\\S+) may be lost.*?; its keys are \\[(\\S+) \\.\\. (\\S+)\\)");
    private static final Pattern KEYS_WITHOUT_A_TIME = Pattern.compile("the keys from \\((\\S+)\\)");

    /** The writes to these keys after the timestamp may be lost. */
    record Loss(KeyRange keys, long afterTimestamp) {}

    /** The argument is the keys of the forced tablet. */
    List<Loss> losses(KeyRange tabletKeys) {
        List<Loss> losses = new ArrayList<>();
        Matcher survivor = SURVIVOR.matcher(text);
        if (survivor.find()) {
            losses.add(new Loss(
                    new KeyRange(key(survivor.group(2)), key(survivor.group(3))),
                    Micros.of(Instant.parse(survivor.group(1)))));
        }
        Matcher rest = KEYS_WITHOUT_A_TIME.matcher(text);
        if (rest.find()) {
            losses.add(new Loss(new KeyRange(key(rest.group(1)), Key.EMPTY), 0));
        }
        if (text.contains("all its rows are lost")) {
            losses.add(new Loss(tabletKeys, 0));
        }
        return losses;
    }

    /** Such a gateway may go on using the old replicas. */
    boolean namesUntoldGateways() {
        return text.contains("have not been told");
    }

    private static Key key(String text) {
        return text.endsWith("inf") ? Key.EMPTY : Key.of(Long.parseLong(text));
    }
}
