# Three needless gaps and waits that stay

These were analysed, and no fix was built. Each is reported, and none restores a wrong row.

| case | why the gap stays | direction |
| --- | --- | --- |
| A dead server's WAL is [recovered to a shorter replica](failures-stored-samples.md#decisions). Test: `StoredSamplerTest.droppedTailOfADeadServerCostsNoBaseline`. | The log has captured entries that HBase has dropped, so it differs from the source. Removing the gap alone would restore writes that the source lacks. | Log those rows again as each region reopens; or seal nothing beyond a length that the writer has confirmed, which gives up stored samples. |
| A region opens while the master's DDL waits for a full spool. | The opening needs its table's generation, which the master assigns only as it writes the record. A wrong one orders the region's entries before their table's creation. The master's backlog flag names no table. | A flag that names the tables with pending records, so that other regions read their generations as usual. |
| A tombstone whose timestamp leads its commit time by milliseconds causes `backfill_required`. Test: `NetSegmentClockLeadTest`. | It can mask an omitted put just after the start of a divided range, and the server does not know the omitted timestamps. A tolerance at the server alone would be unsound. | Agents omit no excess version within a margin after a range's start, and record that margin in the segment. The proof can then accept the same lead. |
