# A file sent its last row after a conflict

**Found by** a model that tested clients, from the code.

**Symptom.** A file of over 1,000 rows that empties its account paid its last row, although a receipt of the preceding chunk had shown a conflict.

**Cause.** Such a file sends its last row separately, and conflicts were checked only between the chunks of one send.

**Fix.** The unpaid rows are resolved before the last row is sent.

**Cost.** None unless a row has failed.

**Test.** `TestConflictInTheFinalChunkStopsTheLastRow`.
