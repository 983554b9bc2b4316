# A total row with an address was read as a payment

**Found by** a model that tested clients, from the code.

**Symptom.** If the address column was filled down into the `Total` row, the reader returned that row as one more payment, which doubled the file's sum.

**Cause.** Any row with an address was a payment, because "Total" can be a name or a reference.

**Fix.** A row with a total's label is refused if its amount is the sum of its asset's rows above it, of its section, or of all other rows. A column in which every row says "Total" is not a label. `--expect-total` confirms the payment.

**Cost.** A real payment with that label and exactly that amount needs `--expect-total`.

**Test.** `TestTotalRowWithAnAddressIsNotPaid`.
