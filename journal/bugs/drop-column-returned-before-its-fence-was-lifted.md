# `DROP COLUMN` returned while its table was still fenced

**Found by** the simulator, once its scenes had the default quick ticks.

**How it showed.** The controllers failed just as the statement returned, and the table then took no writes.

**Cause.** The statement waits until every tablet has logged the new columns. A tick logged them up to 100 ms before the leader asked whether it could lift its fence.

**Fix.** A tick logs no columns while its tablet is fenced.

**Cost.** The statement returns up to 100 ms later.

**Test.** `DroppedColumnTest.serversThatStopAsTheDropReturnsAndStartAloneRefuseItsValues`.
