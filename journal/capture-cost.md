# Capture's NameNode calls and parse time

## Parsing

The parse benchmark had one table, which hid a cost: for each entry, HBase's `TableName.valueOf` compares the name with every table that the process has seen. HBase's reader also allocates a 4 kB buffer for each key, and reads through three stream wrappers.

The parser now decodes keys from an array and looks names up in a hash map. That also removed its own scan of each key for the cell count. The changes were not measured apart.

MB/s per CPU second in `WalParseBenchmark`; three rounds each, one version after the other, on an overloaded machine:

| entry | tables | before | after |
| --- | --- | --- | --- |
| 1 cell of 20 B | 1 | 97 to 103 | 122 to 207 |
| 1 cell of 20 B | 400 | 58 to 59 | 152 to 197 |
| 10 cells of 100 B | 400 | 288 to 396 | 370 to 410 |
| 1 cell of 1,000 B | 400 | 283 to 293 | 863 to 1,097 |
| 1 cell of 1,000 B | 4,000 | 93 to 104 | 456 to 798 |

At 83 MB/s, parsing now takes 0.1 to 0.5 cores. Each cell is still copied from HBase's form into Tallow's and then into the slice; removing one copy could save only part of that, and would put HBase's layout into the capture code.
