package io.minitable.rpc.methods;

import io.minitable.protocol.CloseExportRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ExportReply;
import io.minitable.protocol.ExportRequest;
import io.minitable.protocol.ReadExportReply;
import io.minitable.protocol.ReadExportRequest;
import io.minitable.rpc.Method;

/** What a sample server asks of another, to copy a replica's files. */
public final class CopyMethods {
    public static final Method<ExportRequest, ExportReply> EXPORT =
            Method.bulk("copy.export", ExportRequest.parser(), ExportReply.parser());

    public static final Method<ReadExportRequest, ReadExportReply> READ =
            Method.bulk("copy.read", ReadExportRequest.parser(), ReadExportReply.parser());

    public static final Method<CloseExportRequest, Empty> CLOSE =
            Method.bulk("copy.close", CloseExportRequest.parser(), Empty.parser());

    private CopyMethods() {}
}
