# Files with two readings paid wrong amounts

Found by a model that tested payment files.

## How it showed

The titles `Amounts in euro cent`, `Amounts in thousand EUR` and `Amounts in EUR '000` were ignored. The typed amount `1,250.-` paid 1.00, and `Invoices 1001,1002,50.00` paid 1,002.00.

## Cause

Titles were searched for a few known units, so every gap in that list paid. A split amount was recognized only if its parts joined to a valid number, and a separator to the left of the amount was not considered.

## Fix

A title must now be recognized as harmless, so a gap in the vocabulary causes a refusal. It may have dates, counts that are no power of ten, addresses, currencies, common words, and capitalized names beside a subject such as "payroll" or a date. A name must not follow "in", a bracket, a currency or a word for amounts. `--expect-total` confirms any other title.

A cell after the amount counts as its continuation if it starts like one, whatever follows the digits. An unquoted integer between free text and another number is refused unless a later address, asset or ID shows that nothing moved.

## Cost

Some harmless files are refused: a title with an unknown lower-case word, and `Rent,100,19.00` under `reference,amount,vat`. Both pass with `--expect-total`. A reference such as `25 Main Street` after an integer amount needs quotes.

## Test

`TestTitleThatMayStateAUnit`, `TestAmountSplitBeforeOtherText` and `TestAmountShiftedByASeparatorInText` fail on 7948301. The five original files, rerun with the command, pay nothing.

## What failed, and what remains

The first version took `100,19.00` for one amount with a decimal comma. Refusing every title that has an unknown word was rejected, because most titles have a company's name. The grammar alone took a unit that is written like a name, as in `Payroll 2027 Rappen`, for a name, so the names of minor units and multiples are excluded too. A capitalized unit outside that list, with no currency, bracket or "in" before it, cannot be told from a company's name by any program; only a control total detects it. The list has since gained the minor units of most currencies, such as `Santims`, and the words for cents and thousands in more European languages (`TestTitleWithTheMinorUnitOfAnyCurrencyIsRefused`). It omits those that are common names, such as `Luma`.

No list completes that. `Payroll 2027 Maelfu` states thousands in Swahili, and is also the ordinary title of a company named Maelfu. The two files have equal bytes, so a reader either pays the first or refuses the second. Refusing every name after the date would refuse `Payroll 2027 Acme` too.

The first check for a moved amount covered only integers, and paid 27.02 for `Invoices 27.01, 27.02,50.00`. It now also applies if the text ends in a decimal number, or if a space follows only a separator after text, as in `Acme, Inc,19.00,100.00`.

A model that tested the clients then had five more files paid: a comma in the ID column moved the amount, and the titles `Amounts in ¢`, `Amounts in 1,000.00 EUR` and, above rows in EUR, `Amounts in USD` passed. An ID now counts as text, a symbol must belong to an asset of the network, and each row must agree with a title that names currencies.

## Release 6: one allow-list, and no balance

`Payroll 2027 Ribuan` and `Payroll 2027 Grand` paid in the wrong unit although the list of units had some 230 words. The earlier choice, to spare titles with a company's name, put a convenience above the amount. A title now passes only if each word is a date, a count, an address, a currency or one of about 140 English words, and anything else needs `--expect-total`. That removed the lists of units and the grammar of names. The cost is that `Acme payroll` needs the flag.

A bank export with `Debit Amount` and `Balance` paid 97,492.50 for 1,257.50: `balance` was a name of the amount for the sake of opening balances, and the error advised to ignore the unknown `Debit Amount`. Only a file of balances has that name now. The advice names the column that will be paid, and omits a column such as `Net pay`, which may be the right one.
