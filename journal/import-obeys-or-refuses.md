# Import obeys or refuses

**Status.** It stands.

Two outside tests found 13 ways in which `import` misread a file in silence, and 4 ordinary files that it refused. An import cannot be taken back.
Most had one of two causes: an option that was dropped where the file seemed to know better, and a column that was taken as harmless because no list had its name.
So the lists now work the other way round. **A word that we do not know costs a refusal, and never a misread.** Each column gets a role from its heading and its first rows, and each row is held against the others of its series.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which column is `--sensor`'s | The only one of numbers that nothing else explains | A ranking by words: it chose the room over `Probe` |
| What a name says | The word that it ends in, but for units and qualifiers | Any listed word in it: `Target store` and `Battery room` are places |
| A text column that changes | Refuse, unless it is a time, a counter, a state, a remark or mostly empty | Sparing it if the rows keep one beat: two sensors' rows, one after the other, can do that too |
| Unknown whole numbers that change | A series' name only if they have a heading, and take turns or stand in blocks | Whenever they repeat. See below |
| `13-Feb-26` | Day first once the next day follows, and otherwise ask | Always asking: it is a spreadsheet's usual form, and most files span days. Letting the rows prove the year first too: a yearly log would then be misread |
| What is an abbreviation | A word that the database of zones has | Any three to five capitals: `(LOCAL)` and `(ISO)` would refuse |
| A lost byte before `F` | A degree sign, unless its word has lost another or it follows a letter | Never a degree sign: one of the 13 reference layouts would need `--unit` |
| Ways past a doubt | The one `--overrule`, with a note for each kind that it answered | An option for each. The risk that is left: given for a zone, it also answers a doubt about series. So a column that is plainly a sensor's name or id cannot be overruled |

## What the trials found

We ran 0.6.0 and the new reader on the 13 reference layouts, on vendors' files from three public projects (those of [the first trials](importing-files.md#what-the-trials-found)),
and on 26 layouts that we wrote from memory of other makers'. With up to five sets of options for each, that is 803 runs. Most sets do not fit their file, so both readers refused two thirds.

| Rules | Same readings | Newly refused | Newly read |
|---|---|---|---|
| First draft | 187 | 80 | 5 |
| Final | 261 | 6 | 8 |

No run gave other readings. **The first draft's wrong guess** was that whole numbers which repeat may name a series. A soil logger's files have no headings, and have raw counts such as 2201 and 2200, and flags, which refused about 50 runs.
Most of the rest were row ids in files of two rows, and remarks such as `Action taken`.
Of the six that are left, three have `(EST)` in the heading against `--zone UTC`, which is right. Two are one day of `01-Sep-21`. One has `Value`, `Formatted Value` and `Raw Data`.

About 600 variants of the 13 layouts, as spreadsheets and people save files, had no misread. One moved a column that `--column` had by its number, which the preview showed.

## What can still be misread

- A second probe under a name that ends as a measure's does, such as `Freezer RH`, with no unit, is left out under `--sensor`. The preview lists it.
- Two series whose rows differ in nothing but a remark, or in unheaded numbers.
- A file all of whose dates a spreadsheet has rewritten.
