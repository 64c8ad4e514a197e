package io.minitable.vector.block;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Zstandard for pages. Making a context takes as long as a page does, so there is one for each thread that ever overlapped. */
final class Compression {
    private static final int LEVEL = 1;
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private Compression() {}

    static byte[] compress(byte[] page) {
        ZstdCompressCtx idle = COMPRESSORS.poll();
        ZstdCompressCtx context = idle == null ? new ZstdCompressCtx().setLevel(LEVEL) : idle;
        try {
            return context.compress(page);
        } finally {
            COMPRESSORS.add(context);
        }
    }

    static void decompress(byte[] packed, int packedBytes, byte[] page, int pageBytes) {
        ZstdDecompressCtx idle = DECOMPRESSORS.poll();
        ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx() : idle;
        try {
            context.decompressByteArray(page, 0, pageBytes, packed, 0, packedBytes);
        } finally {
            DECOMPRESSORS.add(context);
        }
    }
}
