package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.protocol.ExportedFile;
import java.util.List;

/** The files of a checkpoint. They stay as they are until this is closed, whatever becomes of the store. */
public interface StoreExport extends AutoCloseable {
    /** It never blocks. */
    List<ExportedFile> files();

    /** The piece of a file that starts at an offset, which is empty only at its end. It blocks, and any thread may call it. */
    ByteString read(String name, long offset);

    @Override
    void close();
}
