package dev.tallow.hbase.restore;

import static dev.tallow.common.config.SelectionSettings.STAGING_PREFIX;

import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.restore.JobDirectory;
import java.io.IOException;
import org.apache.hadoop.hbase.client.Admin;
import org.slf4j.LoggerFactory;

/** Removes the staging data of restore jobs that an older copy of the repository lacks. */
public final class OrphanedStaging {
  private OrphanedStaging() {}

  /** Keeps the namespace of a job that was submitted after {@code maxSubmitTime}. */
  public static void dropNamespaces(HBaseSite site, JobDirectory<?> jobs, long maxSubmitTime)
      throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      for (String namespace : admin.listNamespaces()) {
        if (namespace.startsWith(STAGING_PREFIX)
            && jobs.isOrphanedId(namespace.substring(STAGING_PREFIX.length()), maxSubmitTime)) {
          LoggerFactory.getLogger(OrphanedStaging.class)
              .warn("dropping namespace {}, whose restore job is not in the repository", namespace);
          HBaseRestoreTarget.deleteSnapshots(site, namespace.substring(STAGING_PREFIX.length()));
          new TableLoader(site).dropNamespace(namespace);
        }
      }
    }
  }
}
