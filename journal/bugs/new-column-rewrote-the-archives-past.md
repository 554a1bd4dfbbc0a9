# Adding or renaming a column changed what the archive said of the past

**Found by** reading the code, and by an outside test of changes of fleet.

**How it showed.** After a column was added, `rules test` joined a truck's two stays at one depot into one run, and a past stay ended at that change. After `client` was renamed `customer`, the former owner's readings had the present owner's name.

**Cause.** A change of columns describes every number again, the retired ones too, with the present row's text. The reader took that for a second retirement, or for a relabel, and copied the text backward.

**Fix.** A number is retired once, and a new column says nothing of one that is retired. Only the reader changed, so existing archives are mended too.

**Cost.** In the archive, a new column is empty for readings from before their sensor's last move or relabel.

**Test.** `a_new_column_neither_ends_a_stay_again_nor_joins_it_to_a_later_one`, and `a_renamed_column_does_not_give_a_former_owners_readings_to_the_present_one`.
