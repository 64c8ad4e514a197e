package io.minitable.simulation;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A change to the text of one production class, with which a test plants a bug. Spaces and line breaks do not matter.
 *
 * @param className without {@code io.minitable.}, so that it begins with its module
 */
public record Patch(String className, String right, String wrong) {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    /** Compiles a patched copy into the folder, and gives the whole system anew with that class in place of its own. */
    public URLClassLoader plant(Path folder) throws IOException {
        compile(folder, List.of(write(folder)));
        List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            if (!entry.isEmpty()) {
                urls.add(Path.of(entry).toUri().toURL());
            }
        }
        return new URLClassLoader(urls.toArray(new URL[0]), ClassLoader.getPlatformClassLoader());
    }

    /** Writes the patched source into the folder. */
    public Path write(Path folder) throws IOException {
        String module = className.substring(0, className.indexOf('.'));
        Path source = Path.of("..", module, "src/main/java/io/minitable", className.replace('.', '/') + ".java");
        String pattern = Pattern.compile("\\w+|\\S")
                .matcher(right)
                .results()
                .map(token -> Pattern.quote(token.group()))
                .collect(Collectors.joining("\\s*"));
        Matcher place = Pattern.compile(pattern).matcher(Files.readString(source));
        if (place.results().count() != 1) {
            throw new IllegalArgumentException(source + " must have exactly one place that reads: " + right);
        }
        return Files.writeString(
                folder.resolve(source.getFileName()), place.replaceFirst(Matcher.quoteReplacement(wrong)));
    }

    /** Compiles the sources against the running system, into the folder. */
    public static void compile(Path folder, List<Path> sources) {
        List<String> arguments =
                new ArrayList<>(List.of("-proc:none", "-implicit:none", "-cp", CLASS_PATH, "-d", folder.toString()));
        sources.forEach(source -> arguments.add(source.toString()));
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)) != 0) {
            throw new IllegalArgumentException(sources + " do not compile");
        }
    }
}
