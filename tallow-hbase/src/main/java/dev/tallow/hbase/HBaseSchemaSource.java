package dev.tallow.hbase;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.common.model.TableSchema;
import dev.tallow.source.spool.SchemaSource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hbase.client.Admin;

/** Reads table definitions from the source's master. */
public record HBaseSchemaSource(HBaseSite site) implements SchemaSource {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public List<TableSchema> listSchemas(String tenant) throws IOException {
    byte[] namespace = tenant.getBytes(StandardCharsets.UTF_8);
    try (Admin admin = site.getConnection().getAdmin()) {
      List<TableSchema> schemas =
          admin.listTableDescriptorsByNamespace(namespace).stream()
              .map(SchemaConverter::fromHBase)
              .toList();
      // The procedure replaces the descriptor two states before the hook that journals the change.
      for (JsonNode procedure : JSON.readTree(admin.getProcedures())) {
        if (procedure.path("className").asText().endsWith(".ModifyTableProcedure")
            && !Set.of("SUCCESS", "ROLLEDBACK").contains(procedure.path("state").asText())
            && procedure.findValuesAsText("namespace").stream()
                .allMatch(Base64.getEncoder().encodeToString(namespace)::equals)) {
          throw new IOException("a table of tenant " + tenant + " is being modified");
        }
      }
      return schemas;
    }
  }
}
