# Files that could not be reached were taken for absent

**Found by** a search of the code for `exists()` and for reads whose error is dropped, after a review had named two of them.

| File | What followed |
|---|---|
| A fleet folder's `mappings.toml`, `rules.toml` or `hubs.csv`, as a link to a share that is not mounted | The folder was read as if it had none. A network would be founded with no rules, and `fleet apply` would take away every mapping |
| The record of revocations that 0.3.0 kept | `restore` went on without it |
| A depot's list of reasons for rejections | A restart in an outage lost the alarm |
| A root's converted data, between the two renames of an upgrade | The root could start as if its disk were empty |

**Cause.** `Path::exists` is false on any error, and follows links.

**Fix.** Only "not found" means absent, and for a fleet's files only if there is no link either. A command stops and names the file. A node waits for its disk, as it does for its log.

**Tests.** `an_optional_file_that_cannot_be_reached_is_not_taken_for_absent`, `a_record_that_cannot_be_read_is_not_taken_for_missing` and
`a_folder_that_cannot_be_listed_is_not_taken_to_have_no_reasons`. The last row is from reading the code, and has no test.
