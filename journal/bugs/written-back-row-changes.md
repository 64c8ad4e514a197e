# A row that a Java program wrote back took new defaults, or was refused

**Found by** an independent tester (a model).

**How it showed.** After `Write.put(row.key(), row.value())`, columns that were newer than the row had today's defaults instead of the values that were read. After a `DROP COLUMN` the same write failed with `42703`, even from a newly opened table.

**Cause.** `Row.value` gave the stored bytes. They end before the newer columns, which a tablet takes for a writer with an old schema. They also still held the dropped column's value.

**Fix.** Tablets tell with each read how many cells the table has, and which are dropped. `Row.value` clears those, and adds the missing cells as absent ones, which read as they did before. So it works for an old `Table` too.

**Cost.** A few bytes in each answer, and one in the row for each added cell. A column that is added between the read and the write gets its default, as the manual says.

**Test.** `JavaClientTest.aRowThatIsWrittenBackKeepsItsValues`.
