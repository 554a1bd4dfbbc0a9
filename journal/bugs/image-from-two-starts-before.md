# An old copy listed readings as lost that had counted

**How it showed.** An image was made during an outage, and its depot started twice more before it reported. When the image was put back, its last readings were listed in `lost`, though they had counted.

**Cause.** The root learned where a boot had ended only if the very next boot reported. So the image could not show that the root's log went on from its own.

**Fix.** A report that passes several boots also says where the boot of the last cursor ended.

**Test.** `an_image_from_two_starts_before_a_report_has_nothing_in_doubt`.

**Cost.** A field in the cursor, which is sent when it changes, and a search of the log at the first report after a start.

**What was left.** The boots in between were still unknown to the root, until [a list took that field's place](../replaced/image-from-between-starts.md).
