"""The judges accept the record of a real run, and reject it once it has been doctored to break any one promise.

`honest.jsonl.xz` is 110 s of every fault but `image`, `clone` and `backup`, less its folder's name, its tokens and its
certificates. If the fleet or the record's shape changes, make another.
"""

import pickle
import unittest
from pathlib import Path

from outside_check.judge import judge, notes
from outside_check.judge.verdict import Promise
from outside_check.record import Record

from .doctorings import DOCTORINGS, note_on_a_run_that_is_not_listed

HONEST = Path(__file__).with_name("honest.jsonl.xz")


class Judges(unittest.TestCase):
    def test_the_honest_record_keeps_every_promise(self) -> None:
        verdict = judge(Record.load(HONEST))
        self.assertEqual(verdict.broken, {})
        self.assertEqual(set(verdict.checked), set(Promise))

    def test_a_note_on_a_run_that_is_not_listed_need_only_be_in_the_audit_log(self) -> None:
        record = Record.load(HONEST)
        note_on_a_run_that_is_not_listed(record)
        self.assertEqual(judge(record, [notes.judge]).broken, {})

    def test_every_promise_has_a_doctoring(self) -> None:
        self.assertEqual({promise for promise, _, _ in DOCTORINGS}, set(Promise))

    def test_each_doctored_record_breaks_its_promise(self) -> None:
        # It is quicker to unpickle than to load or copy.
        honest = pickle.dumps(Record.load(HONEST))
        for promise, its_judge, doctor in DOCTORINGS:
            with self.subTest(doctor.__name__):
                record = pickle.loads(honest)
                doctor(record)
                self.assertIn(promise, list(judge(record, [its_judge]).broken))
