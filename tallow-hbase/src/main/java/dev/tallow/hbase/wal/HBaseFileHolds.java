package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.ControlDirectory;
import dev.tallow.plugin.source.StoreMarker;
import dev.tallow.source.capture.FileHolds;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;

/** The holds in the plugin's control directory. */
public final class HBaseFileHolds implements FileHolds {
  private final ControlDirectory control;

  public HBaseFileHolds(Configuration configuration, URI spool) throws IOException {
    control = new ControlDirectory(spool, configuration);
  }

  @Override
  public Set<String> listHeldFiles() throws IOException {
    return control.listHeldStoreFiles();
  }

  @Override
  public Optional<String> findTenant(String fileName) throws IOException {
    return control.findLoadedFileTenant(fileName);
  }

  @Override
  public List<String> listReferencedFiles(String reference) {
    return BulkLoadReference.parse(reference).listFileNames().stream()
        .map(StoreMarker::resolveFileName)
        .toList();
  }

  @Override
  public void releaseFile(String fileName) throws IOException {
    control.releaseLoadedFile(fileName);
  }
}
