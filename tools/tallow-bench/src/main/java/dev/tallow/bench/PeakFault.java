package dev.tallow.bench;

import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.util.List;
import java.util.Locale;

/** The faults of {@code --peak-faults}, in the order of their injection. */
enum PeakFault {
  BURST(Site.SOURCE, false, Length.SHORT),
  AGENT_PAUSED(Site.SOURCE, false, Length.SHORT, Role.AGENT),
  AGENT_KILLED(Site.SOURCE, true, Length.SHORT, Role.AGENT),
  SERVER_PAUSED(Site.REMOTE, false, Length.SHORT, Role.SERVER),
  SERVER_KILLED(Site.REMOTE, true, Length.SHORT, Role.SERVER),
  REGIONSERVER_PAUSED(Site.SOURCE, false, Length.SHORT, Role.REGIONSERVER),
  MASTER_PAUSED(Site.SOURCE, false, Length.SHORT, Role.MASTER),
  MASTER_KILLED(Site.SOURCE, true, Length.SHORT, Role.MASTER),
  DATANODE_KILLED(Site.SOURCE, true, Length.SHORT, Role.DATANODE),
  DATANODE_PAUSED(Site.SOURCE, false, Length.PIPELINE_RECOVERY, Role.DATANODE),
  REMOTE_DATANODE_PAUSED(Site.REMOTE, false, Length.SHORT, Role.DATANODE),
  ZOOKEEPER_PAUSED(Site.SOURCE, false, Length.SHORT, Role.ZOOKEEPER),
  REMOTE_ZOOKEEPER_PAUSED(Site.REMOTE, false, Length.SHORT, Role.ZOOKEEPER),
  NAMENODE_PAUSED(Site.SOURCE, false, Length.PIPELINE_RECOVERY, Role.NAMENODE),
  REGIONSERVER_KILLED(Site.SOURCE, true, Length.REGION_RECOVERY, Role.REGIONSERVER),
  HOST_SILENT(
      Site.SOURCE,
      false,
      Length.REGION_RECOVERY,
      Role.REGIONSERVER,
      Role.DATANODE,
      Role.AGENT,
      Role.MASTER);

  /** How long the nodes stay away at least. */
  enum Length {
    /** Twice the target, and less than any timeout of HBase or HDFS. */
    SHORT,
    /** Longer than the timeouts of a WAL's pipeline and of a NameNode's failover controller. */
    PIPELINE_RECOVERY,
    /** Until the RegionServer's regions are open elsewhere. */
    REGION_RECOVERY
  }

  final Site site;
  final boolean kills;
  final Length length;

  @SuppressWarnings("ImmutableEnumChecker")
  final List<Role> roles;

  PeakFault(Site site, boolean kills, Length length, Role... roles) {
    this.site = site;
    this.kills = kills;
    this.length = length;
    this.roles = List.of(roles);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
