package dev.tallow.hbase;

import dev.tallow.plugin.QuotasAndGrants;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.security.access.GetUserPermissionsRequest;
import org.apache.hadoop.hbase.security.access.Permission;
import org.apache.hadoop.hbase.security.access.TablePermission;
import org.apache.hadoop.hbase.security.access.UserPermission;

/**
 * HBase grants every action to a new or altered table's {@code OWNER}, whatever the backup's grants
 * are.
 */
public final class OwnerGrants {
  private OwnerGrants() {}

  /** Revokes that grant, unless it is the caller's. Apply the backup's grants afterwards. */
  public static void revokeGrant(Admin admin, TableName table) throws IOException {
    Optional<String> owner = findOwner(admin, admin.getDescriptor(table));
    if (owner.isPresent()) {
      admin.revoke(
          new UserPermission(
              owner.get(),
              Permission.newBuilder(table).withActions(Permission.Action.values()).build()));
    }
  }

  /** Alters a table, and then gives its owner the grant that it had before. */
  public static void modifyTable(Admin admin, TableDescriptor descriptor) throws IOException {
    TableName table = descriptor.getTableName();
    Optional<String> owner = findOwner(admin, descriptor);
    if (owner.isEmpty()) {
      admin.modifyTable(descriptor);
      return;
    }
    Optional<UserPermission> previous =
        admin.getUserPermissions(GetUserPermissionsRequest.newBuilder(table).build()).stream()
            .filter(grant -> grant.getUser().equals(owner.get()))
            .filter(
                grant ->
                    grant.getPermission() instanceof TablePermission scope && !scope.hasFamily())
            .findAny();
    try {
      admin.modifyTable(descriptor);
    } finally {
      if (previous.isPresent()) {
        admin.grant(previous.get(), /* mergeExistingPermissions= */ false);
      } else {
        revokeGrant(admin, table);
      }
    }
  }

  private static Optional<String> findOwner(Admin admin, TableDescriptor table) throws IOException {
    String owner = table.getValue("OWNER");
    return owner != null
            && !owner.equals(User.getCurrent().getShortName())
            && QuotasAndGrants.hasAuthorization(admin)
        ? Optional.of(owner)
        : Optional.empty();
  }
}
