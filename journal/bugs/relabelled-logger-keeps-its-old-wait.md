# A relabelled logger's defrost was judged by its old `uploads_every`

**How it showed.** An outside test found it by reading. If a logger was relabelled in a defrost, and its `uploads_every` was shortened, its page still waited for the old one.

**Cause.** The wait was read from the number that the excursion is listed under, whose profile stops changing once it is retired.

**Fix.** Roots and depots read it from the stay's last number.

**Tests.** `a_relabelled_logger_is_waited_for_only_as_long_as_it_now_takes_to_upload`.
