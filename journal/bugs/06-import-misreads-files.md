# `import` dropped, joined or misread rows, and exited with 0

**Found by** an independent tester (a model). The stray quotes were known, and had been exempted for commas and semicolons.

| how it showed | cause | fix |
| --- | --- | --- |
| Up to 20 rows above a header that sorting or joining had moved down were skipped as titles. | Only the line right above the header was looked at, and only if over half of it was filled. | Every line above is looked at. One that fits the header and the columns of numbers is a row, unless it reads as a title (`Titles`). |
| `1,"Hello` / `2,plain` / `3,bye"` became one row. | The check was off for commas, since prose has them. | It is on, but a line counts only if it fits the columns and has no space after a comma. |
| A repeated header in a list, `Total bytes,,3` and `,Total,3` became rows. | The checks were narrower than the manual. | They are as the manual says. |
| What `DataFrame.to_json` writes by default became one row of JSON texts. | Nothing looked for it. | A file whose only object has only nested values is refused. |
| R's quoted `"NA"` became NULL under `--null NA`. | The parser tells bare from quoted for one word, and that was the empty one. | A second parser reads along for each word (`QuotedNulls`). |
| A gzipped file that was cut in the header of a later part lost the rest. | Java's decoder takes that for the end. | Commons Compress decodes it. |
| `", "` inside a quoted name trimmed all values. | The test for padding read the quoted text too. | It does not. |
| A Parquet list of instants ignored `--time-zone`. | A list lost the kind of its elements. | It keeps it. |
| Spark's CSV had its backslashes doubled. | Spark escapes them inside quotes, and RFC 4180 does not. | Such a value in a file that is named as Spark's parts are stops the import. |
| An `ALTER TABLE` just before the `COPY` shifted the values. | `COPY` had no list of columns. | It names them. |

**What was rejected.** Stopping at every line of a row's width would refuse a spreadsheet's padded titles, which the manual says need no option. Taking a quoted `"NA"`
always for text, as `COPY` does, would store `NA` from files that quote everything. So it is text only if the file also has the word bare.

**Faults of the fix,** which an independent tester (a model) found. A full row above the header was dropped if it had a word for a number or began like a label, where it used to be
refused. Such a line is a row again. And a quoted value that ended in a line break was taken for joined rows; that now takes two lines.
One space after a comma, in any of the lines, hid stray quotes. A first mend still wanted every line to fit, so one short or odd row hid them all. Now only the two lines with the quotes must fit. Then it takes
plain numbers in their columns of numbers, or later lines that fit when they are parted at the commas without a space.
A second independent tester (a model) then had 999 of 1,001 rows joined. A quoted comma in another value of the first row, or a field too many in a line with a quote, made that line unfit, however many rows lay between.
Commas in such values no longer count, and it is enough that most lines between are rows: two of them, or one with its numbers. At first that refused addresses and indented JSON in files of two columns, so a line does not count if its only comma is at its end.

Lines that were rows only by commas with a space after them were still joined. Those are now judged at the end of the file (`StrayQuotes`). It stops if it is valid without its quotes too, and either three lines of one value fit, or another row has such a space.

**What no rule can tell.** `a,"12 High St` / `Bath, UK"` under two columns of text is an address, and also two rows of which the second begins with a space. The bytes are the same, so refusing one refuses the other, and with it ordinary exports.
Such a file is read as RFC 4180 says, as is one that is not valid without its quotes. A note says how many rows span several lines.
A last row such as `Total Recall` and a title such as `Report,,` stop the import and name their option, as the manual says: they cannot be told from `Total bytes` and from a row with only a key.

**Cost.** Some files that loaded now stop, and name their option. Each word of `--null` costs up to two more passes over a delimited file; not timed.

**Tests.** `ImportTest`, of which 16 new cases failed before. The list of columns has no test of its own: it was shown with a proxy that holds the `COPY` back.

## Sparse rows above the header

Two of three rows were still dropped, with no word of it: a lone value was a title if it had a space, or began like a label, or had a blank line below it. Those were
shapes of titles, and the default was to believe them. Now a line is a row unless the table could not take it: by its width, a type, or an empty key. Each skipped line is named.

That alone stops every padded title of a spreadsheet whose first column is a key of text, which is the commonest table here. So the file's own rows may rule a line out too, if three things
hold: a blank line sets it off, it starts with a phrase where none of the next 200 rows does, and it leaves empty a column that they all fill. A real row that meets all three is
skipped, with its note. Nothing in the file could tell it from a title. `Pages,` over a blank line, and any title of a list of one text column, now need `--skip-lines`.

## What a Parquet file's path and footer say

A file under `lang=de/` got the column's default, and 0001-01-01 from Spark's legacy mode became 0000-12-30.

- Folders give values in any format. One right above the file that names no column stops the import, since `language=de` beside a column `lang` would be the same bug. One
  further up is taken only if it names a column, so that `/runs/seed=7/out/` stays harmless. `lang=NULL` stops: writers differ on whether that is text.
- Dates are rebased by reading the day number in `GregorianCalendar`, the class that wrote it. Instants need the writer's zone, which older footers lack, so there
  a time before 1900 stops the import. Refusing all early values was simpler, but 0001-01-01 is a common "never", and the user may not be able to write the file again.
