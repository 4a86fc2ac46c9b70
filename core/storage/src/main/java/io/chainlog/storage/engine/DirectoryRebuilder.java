package io.chainlog.storage.engine;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.platform.DurableFiles;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a new data directory from the data files of a store whose checkpoint is lost. */
public final class DirectoryRebuilder {
  private DirectoryRebuilder() {}

  /**
   * Links or copies the data and id files into {@code outputDirectory}, and writes their checkpoint
   * there. {@code sourceDirectory} is unchanged, so it keeps every batch that the rebuild omits.
   *
   * @param storageId the prefix of the files' names, or null if all have the same
   */
  public static List<CheckpointRebuilder.RebuiltLog> rebuildDirectory(
      Path sourceDirectory,
      @Nullable String storageId,
      Set<Integer> logIds,
      boolean assumesComplete,
      Path outputDirectory)
      throws IOException {
    List<StoreFile> files = listFiles(sourceDirectory);
    List<StoreFile> dataFiles = selectDataFiles(sourceDirectory, files, storageId);
    long sourceStorageId = dataFiles.getFirst().storageId();
    if (DurableFiles.isPresent(outputDirectory)) {
      throw new IOException("outputDirectory=" + outputDirectory + " already exists");
    }
    try (var output = DiskDirectory.openDirectory(outputDirectory)) {
      for (StoreFile file : files) {
        if (file.storageId() != sourceStorageId || !(file.isDataFile() || file.isClientRun())) {
          continue;
        }
        // A link is safe, because a store neither writes an indexed file nor truncates a linked
        // one.
        DurableFiles.linkOrCopyFile(
            sourceDirectory.resolve(file.name()), outputDirectory.resolve(file.name()));
      }
      var random = new SecureRandom();
      // Under the former id, it would count as the member's disk, also for the logs that it lacks.
      long newStorageId = random.nextLong(1, Long.MAX_VALUE);
      CatalogRecord.Stored source = findCatalog(sourceDirectory, logIds);
      if (source != null) {
        DurableFiles.writeFile(
            outputDirectory.resolve(CatalogRecord.FILE_NAME),
            CatalogRecord.encodeRecord(
                new CatalogRecord.Stored(
                    newStorageId,
                    source.version(),
                    source.lineage(),
                    source.registrationLeadershipId(),
                    source.catalog())));
      }
      var identity =
          source == null
              ? new CheckpointRebuilder.Identity(/* clusterId= */ 0, newStorageId)
              : new CheckpointRebuilder.Identity(
                  source.catalog().clusterId(), newStorageId, source.catalog().getClusterVersion());
      return CheckpointRebuilder.rebuildCheckpoint(
          output, dataFiles, logIds, assumesComplete, identity, random);
    }
  }

  /**
   * Returns null if the catalog is absent or damaged, or does not list all {@code logIds} and so is
   * older than the logs or of another cluster.
   */
  private static CatalogRecord.@Nullable Stored findCatalog(Path directory, Set<Integer> logIds)
      throws IOException {
    Path file = directory.resolve(CatalogRecord.FILE_NAME);
    CatalogRecord.Stored stored =
        DurableFiles.isPresent(file) ? CatalogRecord.decodeRecord(Files.readAllBytes(file)) : null;
    return stored != null
            && stored.catalog().topics().stream()
                .flatMap(topic -> topic.logIds().stream())
                .collect(Collectors.toSet())
                .containsAll(logIds)
        ? stored
        : null;
  }

  private static List<StoreFile> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .sorted()
          .map(path -> StoreFile.parseName(path.getFileName().toString()))
          .filter(Objects::nonNull)
          .toList();
    }
  }

  private static List<StoreFile> selectDataFiles(
      Path directory, List<StoreFile> allFiles, @Nullable String storageId) throws IOException {
    TreeMap<String, List<StoreFile>> filesByStorageId =
        allFiles.stream()
            .filter(StoreFile::isDataFile)
            .collect(
                Collectors.groupingBy(
                    file -> HexFormat.of().toHexDigits(file.storageId()),
                    TreeMap::new,
                    Collectors.toList()));
    if (storageId == null && filesByStorageId.size() == 1) {
      return filesByStorageId.firstEntry().getValue();
    }
    List<StoreFile> files = storageId == null ? null : filesByStorageId.get(storageId);
    if (files == null) {
      throw new IOException(
          filesByStorageId.isEmpty()
              ? "directory=%s has no data files".formatted(directory)
              : "directory=%s has data files of storageIds=%s; select one with --storage-id"
                  .formatted(directory, filesByStorageId.keySet()));
    }
    return files;
  }
}
