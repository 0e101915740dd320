package dev.tallow.rpc.membership;

import com.google.common.hash.Hashing;
import dev.tallow.core.work.Ownership;
import java.net.URI;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * The agents or the servers of one installation. Each has a node {@code NAME#UUID.sSCOPE.vVERSION};
 * those of release 0.1.0 end after the UUID, and count as members of every scope.
 *
 * @param scope separates the installations that share a ZooKeeper ensemble
 */
public record MemberGroup(String quorum, ZKClientConfig clientConfig, String name, String scope) {
  private static final Pattern MEMBER =
      Pattern.compile("(?<name>.*)#[0-9a-f-]+(?:\\.s(?<scope>\\w+))?(?:\\.v(?<version>\\d{1,9}))?");

  /** The agents of the HBase cluster whose {@code zookeeper.znode.parent} is {@code hbaseNode}. */
  public static MemberGroup ofAgents(String quorum, ZKClientConfig clientConfig, String hbaseNode) {
    return new MemberGroup(quorum, clientConfig, "agents", hashScope(hbaseNode));
  }

  /** The servers of one repository. */
  public static MemberGroup ofServers(
      String quorum, ZKClientConfig clientConfig, String hbaseNode, URI repository) {
    return new MemberGroup(
        quorum, clientConfig, "servers", hashScope(hbaseNode + " " + repository));
  }

  private static String hashScope(String location) {
    return Hashing.murmur3_32_fixed()
        .hashUnencodedChars(location.replaceFirst("/+$", ""))
        .toString();
  }

  String getPath() {
    return "/tallow/" + name;
  }

  /** The UUID keeps a restarted process's node apart from the one its old session still holds. */
  String newMemberPath(String memberName) {
    return getPath()
        + "/"
        + memberName
        + "#"
        + UUID.randomUUID()
        + ".s"
        + scope
        + ".v"
        + Ownership.VERSION;
  }

  /** Returns the lowest version of each member among {@code nodeNames}, by its name. */
  SortedMap<String, Integer> parseVersions(List<String> nodeNames) {
    SortedMap<String, Integer> versions = new TreeMap<>();
    for (String nodeName : nodeNames) {
      Matcher member = MEMBER.matcher(nodeName);
      if (member.matches()
          && (member.group("scope") == null || scope.equals(member.group("scope")))) {
        String version = member.group("version");
        versions.merge(
            member.group("name"), version == null ? 1 : Integer.parseInt(version), Math::min);
      }
    }
    return versions;
  }
}
