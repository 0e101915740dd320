package dev.tallow.rpc.membership;

import com.google.common.collect.Maps;
import dev.tallow.common.work.MemberReport;
import dev.tallow.common.work.Stall;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A group as one member last read it from ZooKeeper. Its own slowdown counts only once ZooKeeper
 * has stored that, so it never leaves work that the others do not take.
 *
 * @param members those that own work; never empty
 * @param slowdowns by name, of those whose work has moved for that reason
 * @param peerReports by name, of the {@code members} other than this one
 */
record MemberView(
    List<String> members,
    SortedMap<String, MemberReport.Slowdown> slowdowns,
    Map<String, MemberReport> peerReports) {
  static final String STALL_JOB = "slow-process";

  static MemberView of(
      String self,
      Set<String> silentPaths,
      Map<String, String> namesByPath,
      Map<String, MemberReport> reportsByPath) {
    Set<String> names = new TreeSet<>(Set.of(self));
    names.addAll(Maps.filterKeys(namesByPath, path -> !silentPaths.contains(path)).values());
    Map<String, MemberReport> liveReports = new TreeMap<>();
    Map<String, MemberReport> silentReports = new TreeMap<>();
    // A restarted process has two nodes for a while, of which all members must choose the same.
    new TreeMap<>(namesByPath)
        .forEach(
            (path, name) -> {
              MemberReport report = reportsByPath.get(path);
              if (report != null) {
                (silentPaths.contains(path) ? silentReports : liveReports).put(name, report);
              }
            });
    MemberReport.selectSlowMembers(names.size(), liveReports).forEach(names::remove);
    // A slow member stays one while it is silent, so that the shards keep their owners.
    Map<String, MemberReport> reports = new TreeMap<>(silentReports);
    reports.putAll(liveReports);
    SortedMap<String, MemberReport.Slowdown> slowdowns = new TreeMap<>();
    reports.forEach(
        (name, report) -> {
          if (!names.contains(name) && report.slowdown() != null) {
            slowdowns.put(name, report.slowdown());
          }
        });
    return new MemberView(
        List.copyOf(names),
        slowdowns,
        Map.copyOf(
            Maps.filterKeys(liveReports, name -> names.contains(name) && !name.equals(self))));
  }

  List<String> listSlowMembers() {
    return List.copyOf(slowdowns.keySet());
  }

  /** Returns one stall for all slow members, because {@code status} shows one for each job. */
  List<Stall> listStalls() {
    List<String> causes =
        slowdowns.entrySet().stream()
            .map(
                entry ->
                    "%s is slow, so its work has moved to the others (%s)"
                        .formatted(entry.getKey(), entry.getValue().cause()))
            .toList();
    return slowdowns.values().stream()
        .map(MemberReport.Slowdown::since)
        .min(Long::compare)
        .map(
            since ->
                new Stall(
                    STALL_JOB,
                    null,
                    since,
                    String.join("; ", causes),
                    "check that host's CPU time, memory and network; the work returns by itself"))
        .stream()
        .toList();
  }
}
