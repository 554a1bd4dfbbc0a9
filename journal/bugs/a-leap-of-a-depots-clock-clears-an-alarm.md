# A leap of a depot's clock clears an alarm

Seed 249 met this after a change of timing, and its plan failed under one timing in 24 before that change too. A depot rebooted with its clock five minutes fast, just as a row first looked well.

An alarm clears once its row's coverage has moved on by 5 s. One report from that depot moved it by 300 s, so an alarm that had looked well for a second was cleared, and could flap.

The judge now also counts 5 s of its own rounds. With true clocks that has passed anyway. `a_leap_of_a_depots_clock_is_no_proof` shows it, as does the kept plan.
