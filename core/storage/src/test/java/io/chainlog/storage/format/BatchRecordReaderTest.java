package io.chainlog.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class BatchRecordReaderTest {
  @Test
  void allocatesNoBufferBeforeTheRead() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    var reader = new BatchRecordReader(StoreFile.createIdentity(1, StoreFile.Kind.STREAM, 0), 0);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    reader.addBatch(Frame.BYTES, 8 << 20);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    assertThat(initialBytes).isPositive();
    assertThat(allocatedBytes).isLessThan(8 << 20);
  }
}
