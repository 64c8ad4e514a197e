package io.minitable.tablet.backup;

import com.google.common.base.Splitter;
import com.google.common.io.Files;
import java.util.Collections;
import java.util.List;

/** How one backup names another, so that a chain still holds when it is moved or copied whole, even from a folder to a bucket. */
final class RelativeLocation {
    private RelativeLocation() {}

    /** {@code ../monday} for {@code /b/monday} from {@code /b/tuesday}. A target in another kind of store stays absolute. */
    static String of(String target, String from) {
        if (isS3(target) != isS3(from)) {
            return target;
        }
        List<String> to = segments(target);
        List<String> start = segments(from);
        int shared = 0;
        while (shared < Math.min(to.size(), start.size()) && to.get(shared).equals(start.get(shared))) {
            shared++;
        }
        return "../".repeat(start.size() - shared) + String.join("/", to.subList(shared, to.size()));
    }

    /** How far the way to the target leads up. */
    static int stepsUp(String target, String from) {
        return Collections.frequency(segments(of(target, from)), "..");
    }

    /** The inverse of {@link #of}. The result has yet to be checked against the allowed locations. */
    static String resolve(String relative, String from) {
        if (isS3(relative) || relative.startsWith("/")) {
            return relative;
        }
        String resolved = Files.simplifyPath("/" + String.join("/", segments(from)) + "/" + relative);
        return isS3(from) ? S3Path.SCHEME + resolved.substring(1) : resolved;
    }

    private static boolean isS3(String location) {
        return location.startsWith(S3Path.SCHEME);
    }

    /** A key in a bucket need not be a valid path on this machine. */
    private static List<String> segments(String location) {
        return Splitter.on('/')
                .omitEmptyStrings()
                .splitToList(location.substring(isS3(location) ? S3Path.SCHEME.length() : 0));
    }
}
