# Three things that a full disk still got wrong

**A batch whose sync had failed was shown, and then lost in a power cut.** A start writes the last segment afresh, since its last frame may be only in the kernel's cache. With no room for
that it only synced, which does not write pages whose sync has failed. It now writes the frames where they lie. If even that needs room, it cuts off a last frame that a whole mirror lacks, of which
nobody was told. The test is `a_batch_whose_sync_failed_is_shown_on_a_full_disk_only_if_it_is_durable`.

**A damaged segment could not be recovered.** Setting it aside and replacing it both needed room. Now an empty file stands for the bytes that cannot be kept, a repair is written in place, and a
segment with a gap may take the room of copies, of the reserve and of its own mirror. The tests are `a_damaged_segment_is_made_good_with_no_room_at_all` and
`a_segment_that_cannot_be_made_good_gets_its_gap_on_a_full_disk`.

**About 17 changes of layout used up the reserve.** Each took a seal from it, which began a new block. Readings then filled that block, so the next seal took another. Readings are now refused while the
reserve is short, so a change costs it about 60 bytes. The test is `readings_do_not_use_up_the_blocks_that_seals_begin`.

**Cost.** A full disk does not keep damaged bytes for a person to look at. It refuses readings up to a block sooner.
