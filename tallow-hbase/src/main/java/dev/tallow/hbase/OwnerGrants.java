package dev.tallow.hbase;

import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.security.access.UserPermission;

/** HBase grants every action to a new table's {@code OWNER}, whatever the backup's grants are. */
public final class OwnerGrants {
  private OwnerGrants() {}

  /** Revokes that grant, unless it is the caller's. Apply the backup's grants afterwards. */
  public static void revokeGrant(Admin admin, TableName table) throws IOException {
    String owner = admin.getDescriptor(table).getValue("OWNER");
    if (owner != null
        && !owner.equals(User.getCurrent().getShortName())
        && QuotasAndGrants.hasAuthorization(admin)) {
      admin.revoke(
          new UserPermission(
              owner, Permission.newBuilder(table).withActions(Permission.Action.values()).build()));
    }
  }
}
