# A disk that is lost during a catch-up relabels what had counted

**Found by** an outside test of the core.

**How it showed.** The roots were restored. A depot had reported the first step of its backlog when its disk was lost. The rest came back as strays: 4,011 readings counted under a label that had had one, and a noted excursion was gone.

**Cause.** A depot seeks the log that follows its cursor only if that `is_restored`. The first report cleared the flag, though a catch-up may take many.

**Fix.** A report keeps the flag until it covers all of the log, or the present. A process that has finished its search does not search again for its own later steps. The roots' wait for reports ends when it did before.

**Cost.** A depot that restarts during a catch-up asks its hubs again, and waits for one that is down, as it does before its first report.

**Test.** `readings_keep_their_labels_if_the_disk_is_lost_between_two_steps_of_a_catch_up` loses the disk, or puts back an image, at 45 moments.
