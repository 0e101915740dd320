# Fuzzing the parsers

## Problem

The property tests flipped bits and expected a checksum to notice. Nothing tested the code behind a
valid checksum, nor WALs, whose only checksum is HDFS's.

## Set-up

Jazzer 0.30, one JVM per target. Two things failed first.

| attempt | result |
| --- | --- |
| Jazzer on the tests' class path | It scans the whole class path for hooks: 20 s, then out of memory at 128 MiB. The target now has its own class loader, and Jazzer starts in 2 s. |
| Runs as the writer encodes them | A mutation inside a zstd frame almost always breaks the frame. A second target takes a block with its streams stored uncompressed. |

Seeds for documents are random records built by reflection, so a new field or state machine is fuzzed
without a change to the test.

## Findings

| parser | input | effect | fix |
| --- | --- | --- | --- |
| stream | a false decoded length | up to 256 MiB allocated for 20 bytes | a large stream with a high ratio is first decoded into a scratch buffer |
| WAL | a false cell count | out of memory, which ends an agent, and then the next one | checked against the rest of the file |
| WAL | an unknown codec class or cell type | an unchecked exception on every pass: capture stalls for good | a damaged WAL, so a reported gap |
| capture batch | an unknown cell type | unchecked exception | `CorruptObjectException` |
| commit log | a change with a missing field | `NullPointerException` on replay | `CorruptObjectException` |
| plugin record | an unknown journal kind | unchecked exception | `IOException` |
| row ids of a full | a partial id | unchecked exception | `CorruptObjectException` |
| API body | invalid UTF-32 | not reported as a bad request | status 400 |

The commit log and the cell count needed a run of 60 s; the rest came within 30,000 inputs. Reading
HBase's parser showed three more allocations by declared length (header, key field, cell), and reading
the batch decoder two; those were bounded without a failing input. Runs, blocks, link frames and YAML
had no finding.

The last run gave each target 60 s: 12.3 million inputs, from 31,000 for WALs to 3.6 million for
sketches, with no finding.

## The WAL parser

HBase's reader allocates before it reads. The options were a parser of our own, which would have to
reproduce the dictionaries and value compression, or a look ahead before each of its allocations. The
second was chosen. It needed a seek that stays inside the read buffer. Its cost was not measured.

### A crash that the look-ahead missed

A later run of the suite, with the same seed, ended the JVM with SIGSEGV in `Bytes.putLong`. HBase checks
the row's and the family's length in a compressed cell, but not the qualifier's. A negative one moves the
offset of the timestamp before the array, and HBase writes there through `Unsafe`. A small negative
length overwrites the heap silently, which is why 31,000 inputs had shown nothing. The look-ahead now adds
up the three fields, dictionary entries included, and compares them with the key's length. It also covers
encrypted cells, whose first 15 bytes it decrypts twice.

The first test of an encrypted WAL showed that the fix for an unknown codec class had been too broad. An
agent that lacked the WAL's key or codec took every WAL for damaged, and so turned a configuration error
into lost log. It now fails the read instead. The plugin holds the file, and the cap bounds that.

Two longer runs then both exhausted the heap within 200 s: with Snappy values, Hadoop allocates each chunk
by its declared length. The look-ahead now walks the chunks. Writing that test showed a larger fault:
Tallow's class path had no LZ4 or ZSTD codec, and HBase ignores a codec choice outside the class path, so
tables with those compressions could not be read at all. Every earlier test had used none or `GZ`.
HBase's `lz4` and `aircompressor` modules could not be obtained, and are left to `TALLOW_CLASSPATH`.
