package io.minitable.tablet.backup;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code s3://bucket/prefix}, with the prefix cut at its slashes. */
record S3Path(String bucket, List<String> segments) {
    static final String SCHEME = "s3://";

    /** Some servers keep objects as files, and would take a backslash for a slash. */
    private static final Pattern FORM =
            Pattern.compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(/[^\\\\?#\\p{Cntrl}]*)?");

    /** Empty unless it has the form, and no segment that a server might resolve. */
    static Optional<S3Path> parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        List<String> segments = Splitter.on('/').omitEmptyStrings().splitToList(text.substring(parts.end(1)));
        return segments.stream().map(String::strip).anyMatch(segment -> segment.equals(".") || segment.equals(".."))
                ? Optional.empty()
                : Optional.of(new S3Path(parts.group(1), segments));
    }

    boolean isUnder(S3Path root) {
        return bucket.equals(root.bucket)
                && segments.size() >= root.segments.size()
                && segments.subList(0, root.segments.size()).equals(root.segments);
    }

    /** The key of the object with this name. */
    String key(String name) {
        List<String> all = new ArrayList<>(segments);
        all.add(name);
        return String.join("/", all);
    }

    String url(String name) {
        return SCHEME + bucket + "/" + key(name);
    }
}
