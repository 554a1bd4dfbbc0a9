# The archive took any reply for success, and some errors for absence

**Found by** an outside test of the archive. While a store was down, its proxy redirected each request to a page. `archived_to` moved on, and those readings were never stored.
In a second test, looking up a file failed with `EIO`, and `record` printed half the readings and exited with 0.

**Causes.** All are in what the library takes on trust. A write is done at any 2xx with an `ETag`, and the check of the archive's id was a `HEAD`, which the page passed too. Any markup is an empty listing, and `IsTruncated`
is ignored. Any 404 is an object that was merged away. Its listing of a folder leaves out each file that it cannot look up. A merge deleted its sources after such a write.

**Fix.** A write is read back and compared. A listing must look like one and be whole, which makes it the one reply that shows that it is the store's. So an empty object, the archive's id and a 404 are checked by a listing. Folders are listed here.

| To know that a write was stored | Verdict |
|---|---|
| Follow no redirects | A proxy can serve the page itself |
| Compare the `ETag`, or the checksum that is sent back | Encrypted buckets have other `ETag`s, and not every store sends a checksum |
| Compare the size, by `HEAD` | A page is about as long as a small hub's minute |
| **Read it back** | Chosen. It costs as much as a `HEAD`, but for the bytes |

**Cost.** One more read for each write: under $2 a month for Coldway, and each stored byte comes back once.

**Also,** from a review: a profile's keys were read once, so a hub failed for good when temporary ones expired. They are now read for each request.

**Tests.** Three in `archive/tests/archive/s3.rs` put five kinds of reply in the place of every request of a write, a merge and a read. `an_object_or_a_folder_that_cannot_be_looked_up_does_not_pass_for_absent` and `a_profiles_keys_are_used_as_soon_as_they_are_renewed`.
