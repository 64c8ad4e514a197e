package io.minitable.tablet.backup;

import io.minitable.core.Settings;

/** The node's settings for S3. Each text is empty if it was not given. */
record S3Settings(String endpoint, String proxy, String region, String credentialsFile, boolean pathStyle) {
    static S3Settings read(Settings settings) {
        return new S3Settings(
                settings.text("backup.s3.endpoint", ""),
                settings.text("backup.s3.proxy", ""),
                settings.text("backup.s3.region", ""),
                settings.text("backup.s3.credentials_file", ""),
                settings.flag("backup.s3.path_style", true));
    }
}
