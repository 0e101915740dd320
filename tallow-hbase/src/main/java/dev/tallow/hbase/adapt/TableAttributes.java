package dev.tallow.hbase.adapt;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** An editable table descriptor. HBase keeps one map for the table and two for each family. */
record TableAttributes(TableName name, Attributes values, List<Family> families) {
  /** In a store's configuration, {@code values} override {@code configuration}. */
  record Family(byte[] name, Attributes values, Attributes configuration) {
    ColumnFamilyDescriptor toDescriptor() {
      ColumnFamilyDescriptorBuilder builder = ColumnFamilyDescriptorBuilder.newBuilder(name);
      values.encodeTo(builder::setValue);
      configuration.toMap().forEach(builder::setConfiguration);
      return builder.build();
    }
  }

  static TableAttributes of(TableDescriptor table) {
    return new TableAttributes(
        table.getTableName(),
        Attributes.decode(table.getValues()),
        Stream.of(table.getColumnFamilies())
            .map(
                family ->
                    new Family(
                        family.getName(),
                        Attributes.decode(family.getValues()),
                        new Attributes(family.getConfiguration())))
            .toList());
  }

  List<Attributes> listAllMaps() {
    return Stream.concat(
            Stream.of(values),
            families.stream().flatMap(family -> Stream.of(family.values(), family.configuration())))
        .toList();
  }

  /** Lists the maps that configure the stores of {@code family}, by descending precedence. */
  List<Attributes> listStoreMaps(Family family) {
    return List.of(family.values(), family.configuration(), values);
  }

  Optional<String> findStoreValue(Family family, String key) {
    return listStoreMaps(family).stream()
        .flatMap(map -> Stream.ofNullable(map.findValue(key)))
        .findFirst();
  }

  TableDescriptor toDescriptor() {
    TableDescriptorBuilder builder = TableDescriptorBuilder.newBuilder(name);
    values.encodeTo(builder::setValue);
    families.forEach(family -> builder.setColumnFamily(family.toDescriptor()));
    return builder.build();
  }
}
