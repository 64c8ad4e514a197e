package io.minitable.vector.scan;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.vector.heap.Heap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Chunks of bytes in a file that has no name, each in one of some partitions. The system keeps them in memory while it has room, and
 * otherwise on the disk. Any thread may add chunks; they are read once all are there.
 */
final class SpillFile implements AutoCloseable {
    private final FileChannel file;
    private final AtomicLong length = new AtomicLong();
    private final List<Queue<Chunk>> partitions;

    private record Chunk(long position, int length, int checksum) {}

    SpillFile(Path folder, int partitionCount) {
        this.partitions = Stream.<Queue<Chunk>>generate(ConcurrentLinkedQueue::new)
                .limit(partitionCount)
                .toList();
        try {
            this.file = FileChannel.open(
                    Files.createTempFile(Files.createDirectories(folder), "groups", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException cause) {
            throw failure(cause);
        }
    }

    private static MinitableException failure(IOException cause) {
        return SqlState.IO_ERROR.error(
                "a sample server could not keep the rows of a query with very many groups in a temporary file: "
                        + cause.getMessage(),
                "Make room on its disk, group by fewer values, or use a smaller sample.");
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    void add(int partition, byte[] bytes, int size) {
        long position = length.getAndAdd(size);
        try {
            for (ByteBuffer left = ByteBuffer.wrap(bytes, 0, size); left.hasRemaining(); ) {
                file.write(left, position + left.position());
            }
        } catch (IOException cause) {
            throw failure(cause);
        }
        partitions.get(partition).add(new Chunk(position, size, checksum(bytes, size)));
    }

    void read(int partition, Consumer<byte[]> chunks) {
        for (Chunk chunk : partitions.get(partition)) {
            ByteBuffer bytes = ByteBuffer.wrap(Heap.bytes(chunk.length));
            try {
                for (int got = 0; got >= 0 && bytes.hasRemaining(); ) {
                    got = file.read(bytes, chunk.position + bytes.position());
                }
                if (checksum(bytes.array(), chunk.length) != chunk.checksum) {
                    throw new IOException("it has changed on the disk");
                }
            } catch (IOException cause) {
                throw failure(cause);
            }
            chunks.accept(bytes.array());
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException cause) {
            throw failure(cause);
        }
    }
}
