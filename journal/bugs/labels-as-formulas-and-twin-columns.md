# A label could be a formula, or take another column's name

**Found by** a review of the exports.

**How it showed.** `ask --every` with a label named `window` had two columns of that name, and so had `export windows` with `lacks`. A label or name such as `=1+1` reached a spreadsheet as a formula.

**Cause.** Each command wrote its own CSV.

**Fix.** `sheet.rs` puts `label_` before a heading that is taken, and `'` before text that could be a formula. A number such as `-18` is left alone, since limits are labels. Dumps stay exact.

**Cost.** A program that reads such text must drop the apostrophe.

**Test.** `a_label_is_no_formula_and_takes_no_other_columns_name`.
