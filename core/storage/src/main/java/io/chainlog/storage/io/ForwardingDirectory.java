package io.chainlog.storage.io;

import java.io.IOException;
import java.util.List;

/** Passes every call to another directory. A subclass overrides the calls that it changes. */
public abstract class ForwardingDirectory implements StorageDirectory {
  private final StorageDirectory delegate;

  protected ForwardingDirectory(StorageDirectory delegate) {
    this.delegate = delegate;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public void createFile(String name) throws IOException {
    delegate.createFile(name);
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    delegate.resizeFile(name, size);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    delegate.deleteFile(name);
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return delegate.getFileSize(name);
  }

  @Override
  public int readFile(String name, long position, byte[] buffer) throws IOException {
    return delegate.readFile(name, position, buffer);
  }

  @Override
  public void readRanges(String name, List<FileRange> ranges) throws IOException {
    delegate.readRanges(name, ranges);
  }

  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    delegate.writeFile(name, position, parts);
  }

  @Override
  public void syncFile(String name) throws IOException {
    delegate.syncFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return delegate.getFreeBytes();
  }

  @Override
  public void evictCachedPages(String name) {
    delegate.evictCachedPages(name);
  }
}
