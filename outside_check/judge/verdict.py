"""The promises that a record is held to, and how it fared."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum

from ..record import Json


class Promise(Enum):
    NOT_LOST = "An acknowledged reading counts, unless the only disk that held it was lost"
    NOT_DOUBLED = "No reading counts twice, at one depot or at two"
    NOT_INVENTED = "Only what was sent counts, and the first value stands"
    LOSS_SHOWN = "If a lost disk takes readings with it, `reset_at` is before them, and `record` names the stretch"
    NOT_REFUSED = "A good reading is rejected only because its sensor has moved, and a request is refused only with 503"
    RECEIPT = "A receipt accounts for its whole batch, which counts by its `through`"
    LOGGED_AT = "`logged_at` lies between the request and its reply"
    LABELS = "A reading has the labels of its own time, as far as its depot had heard of them"
    MOVE = "A reading that is dated after `moved_at` counts only at the new depot"
    LOG = "A depot's log has just the readings that count there"

    COUNT = "A source's `readings` is exact"
    WATERMARKS = "`copied_to` and `archived_to` never pass `covered_to`"
    FORWARD = "No version or coverage moves backward, but for coverage at an epoch"
    TIME = "`time` is within 5 s of the truth"
    SPACING = "`spacing` is one beat or two"
    STALE = "A depot that has not confirmed in is shown as stale"
    SILENT = "`silent` lists each sensor that is quiet or `behind`, and no other"
    PROGRESS = "A depot that has had a path for 30 s is not stale, unless its hub is throttled"
    OWED = "Only an outage of over two minutes is owed. No row settles that may lack it, and it is paid"
    RECOVERY = "After the faults, all is covered, copied and archived, with nothing pending and no hole"

    BOUND = "Every row is within its bound over the data that it covers, and exact once settled"
    ROWS = "No row is missing"
    RANKING = "A ranking leaves out no group that is better by over twice the bound"
    SETTLED = "A window settles once it is covered past its end, and no sooner"
    SINCE = "A query stays, and covers every window from the one that it asked for"
    EDITS = "An edit of a query or the fleet is in every answer until the next, through any restore"

    LISTED = "Every excursion is listed once, as soon as it is covered"
    TRUE_RUNS = "An excursion begins with a warm reading, and those that are not withdrawn are exactly the true runs"
    WITHDRAWN = "One that is withdrawn ends where it starts, and its alert is resolved"
    IMPORTED = "Only history from before the founding makes one `imported`. It then is, and pages nobody"
    IMPORT = "`tiertrack import` sends just what its file has, and succeeds exactly if all of that was taken"
    RULE_EDITS = "Each version of a rule lists the runs of its time once, and a deleted rule leaves none open"
    IDS = "An excursion keeps its id, and its depot lists it under the same"
    EXPLAINED = "An excursion is explained only within a defrost and its grace, and then is"
    PAGED = "Every excursion that is not explained or imported pages, and nothing else does"
    SIREN = "A siren is left with what is open and not explained"
    NOTES = "Every note is listed once, or audited if its run is not listed, unless its only disk was lost"

    ASK = "`ask` gives what SQLite does"
    RULES_TEST = "`rules test` gives the true runs"
    READER = "The reader gives only what counted and its token may see, and all of that unless it says what it lacks"
    READER_LATE = "The reader says so too if it lacks readings that were logged after the period, and have counted"

    VAULT = "The vault is `behind` while it is away, and then whole. With a whole one, a restore begins no epoch"
    EPOCH = "After any other restore, answers and nothing else are refused until an operator accepts that"

    REVOKED = "A revoked token stays revoked, after a restore too"
    ENDS = "A token that ends is good until then, and no longer, at a depot that is cut off too"
    SCOPE = "A token with `--only` sees its own, and nothing of others"


@dataclass
class Verdict:
    checked: Counter[Promise] = field(default_factory=Counter)
    broken: dict[Promise, list[tuple[object, ...]]] = field(default_factory=dict)

    def check(self, promise: Promise, holds: object, *evidence: object) -> None:
        self.checked[promise] += 1
        if not holds:
            self.broken.setdefault(promise, []).append(evidence)

    def summary(self) -> Json:
        return {
            "broken": {promise.name.lower(): len(evidence) for promise, evidence in self.broken.items()},
            "checked": {promise.name.lower(): self.checked[promise] for promise in Promise},
        }
