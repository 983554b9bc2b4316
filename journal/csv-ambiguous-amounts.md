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

No list completes that. `Payroll 2027 Maelfu` states thousands in Swahili, and is also the ordinary title of a company named Maelfu. The two files have equal bytes, so a reader either pays the first or refuses the second. Refusing every name after the date would refuse `Payroll 2027 Acme` too. `TestTitleWithAnUncommonUnitIsRefused` has that title, and is expected to fail.

The first check for a moved amount covered only integers, and paid 27.02 for `Invoices 27.01, 27.02,50.00`. It now also applies if the text ends in a decimal number, or if a space follows only a separator after text, as in `Acme, Inc,19.00,100.00`.

A model that tested the clients then had five more files paid: a comma in the ID column moved the amount, and the titles `Amounts in ¢`, `Amounts in 1,000.00 EUR` and, above rows in EUR, `Amounts in USD` passed. An ID now counts as text, a symbol must belong to an asset of the network, and each row must agree with a title that names currencies.
