"""The judges accept the record of a real run, and reject it once it has been doctored to break any one promise.

`honest.jsonl.xz` is 200 s of every fault, less its folder's name, its tokens and its certificates. It keeps only every
few of the screen's replies, and none of the reader's that broke `reader_late`, as 0.6.0 did. If the fleet or
the record's shape changes, make another.
"""

import multiprocessing
import unittest
from functools import cache
from pathlib import Path

from outside_check.judge import judge, notes
from outside_check.judge.verdict import Promise
from outside_check.record import Record

from .doctorings import DOCTORINGS, note_on_a_run_that_is_not_listed

HONEST = Path(__file__).with_name("honest.jsonl.xz")


@cache
def honest() -> Record:
    return Record.load(HONEST)


def broken_by(number: int) -> list[Promise]:
    _, its_judge, doctor = DOCTORINGS[number]
    doctor(honest())
    return list(judge(honest(), [its_judge]).broken)


class Judges(unittest.TestCase):
    def test_the_honest_record_keeps_every_promise(self) -> None:
        verdict = judge(honest())
        self.assertEqual(verdict.broken, {})
        self.assertEqual(set(verdict.checked), set(Promise))

    def test_a_note_on_a_run_that_is_not_listed_need_only_be_in_the_audit_log(self) -> None:
        record = Record.load(HONEST)
        note_on_a_run_that_is_not_listed(record)
        self.assertEqual(judge(record, [notes.judge]).broken, {})

    def test_every_promise_has_a_doctoring(self) -> None:
        self.assertEqual({promise for promise, _, _ in DOCTORINGS}, set(Promise))

    def test_each_doctored_record_breaks_its_promise(self) -> None:
        honest()
        # Each is a fork, and so has a record of its own to spoil.
        with multiprocessing.get_context("fork").Pool(8, maxtasksperchild=1) as pool:
            results = [pool.apply_async(broken_by, [number]) for number in range(len(DOCTORINGS))]
            for (promise, _, doctor), result in zip(DOCTORINGS, results, strict=True):
                with self.subTest(doctor.__name__):
                    self.assertIn(promise, result.get())
