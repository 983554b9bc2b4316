# CSV input with two readings

## Problem

Release 3 checked each cell alone. Its dry runs accepted `3,400.00` as 3.00 with a reference, a `balance` beside `net pay`, EUR beside a column of JPY, and a file that ended inside an amount. The reader streams, because opening balances have millions of rows. The alternatives below were rejected by reasoning unless a test is named.

| Question | Rejected | Chosen |
|---|---|---|
| Did a comma split the amount? | Refusing every numeric reference after an integer. Deciding from other rows: the typed row is the one that differs. | Refuse if the raw text of both cells is one valid amount, and no address or asset follows that would have shifted. `17,1000` pays, because it has more decimals than the asset. |
| Does an unknown column matter? | More aliases: no list covers every language. Refusing all unknown columns: most exports have names and dates. A verdict per cell: `BOB` and `ALL` are ISO 4217 codes. | A verdict after the last row, if most cells are currencies, addresses or numbers and one differs from its row. Plain integers are exempt only if they count the rows, or if the name ends in a word such as `ID` or `number`. |
| Is the file truncated? | Requiring a final line break, which many exports lack. Refusing a last row with fewer cells: I built it, and an existing test with an omitted empty reference failed. | Refuse an unterminated last amount that alone lacks decimals. Total rows and `--expect-total` cover the rest. |

The cost is that a `VAT` column now needs `--ignore-column`. The first version listed the names of amounts instead of those of identifiers, so a gap in the list paid: `amount` 9000 beside `Auszahlung` 1200 was accepted. A gap now costs a refusal. It also read `Payroll in JPY` and `Amounts in cents` above the header as euros, because it searched titles only for the network's own codes.

## Evidence

202 generated variants of a payment file, a file of legs and a file of balances gave no silent misreading. Two ordinary forms were refused. Lines that end in a carriage return are now read. Amounts such as `1.25000E+03` stay refused, because a spreadsheet prints a rounded value in the same way.
