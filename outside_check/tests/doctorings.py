"""Each makes an honest record into that of a system with one bug."""

from collections.abc import Callable
from dataclasses import replace

from outside_check.fleet import DEPOTS, EDITED, QUERIES, SENSORS, TRIAL, VISIT, WARM
from outside_check.judge import (
    Judge,
    archive,
    debts,
    edits,
    excursions,
    imports,
    notes,
    reader,
    readings,
    restores,
    rows,
    shift,
    sources,
    tokens,
)
from outside_check.judge.facts import Facts
from outside_check.judge.receipts import receipts
from outside_check.judge.verdict import Promise
from outside_check.record import EPOCH_REFUSAL, Call, Command, Fault, Json, Record

Doctor = Callable[[Record], None]
DOCTORINGS: list[tuple[Promise, Judge, Doctor]] = []
# No fault is aimed at this depot, and its probe reads in order.
STEADY, PROBE = "d4", "s13"


def breaks(promise: Promise, judge: Judge) -> Callable[[Doctor], None]:
    return lambda doctor: DOCTORINGS.append((promise, judge, doctor))


def command(record: Record, first_word: str, subject: str = "") -> Command:
    return next(it for it in record.commands if (it.words[0], it.subject) == (first_word, subject))


def rewrite_row(printed: Command, change: Callable[[str], list[str]]) -> None:
    header, first, *rest = printed.stdout.splitlines()
    printed.stdout = "\n".join([header, *change(first), *rest])


def steady_batch(record: Record) -> Call:
    return next(call for call in record.answered("readings") if call.node == STEADY and call.reply["accepted"])


def last_snapshot(record: Record) -> Json:
    snapshot: Json = record.answered("answers")[-1].reply
    return snapshot


def last_source(record: Record) -> Json:
    source: Json = last_snapshot(record)["sources"][list(DEPOTS).index(STEADY)]
    return source


def last_rows(record: Record, query: str) -> list[Json]:
    """Also drops the earlier snapshots, which are slow to judge."""
    last = record.answered("answers")[-1]
    record.calls = [call for call in record.calls if call.purpose != "answers" or call is last]
    replies = [call.reply for call in record.answered("answers", "history")]
    found: list[list[Json]] = [it["rows"] for reply in replies for it in reply["answers"] if it["query"] == query]
    return found[-1]


def last_list(record: Record) -> list[Json]:
    listed: list[Json] = record.answered("excursions")[-1].reply["excursions"]
    return listed


def probes_excursion(record: Record, *, explained: bool) -> Json:
    live = (it for it in last_list(record) if it["start"] > record.calls[0].sent and not it["withdrawn"])
    warm = (it for it in live if it["rule"] == WARM)
    return next(it for it in warm if it["sensor"] == PROBE and it["end"] and it["explained"] == explained)


def paged_and_withdrawn(record: Record) -> Json:
    alerts = Facts(record).alerts
    paged = (it for it in last_list(record) if it["id"] in alerts and not record.is_undone(alerts[it["id"]][-1][0]))
    return next(it for it in paged if it["withdrawn"] and it["rule"] == WARM)


def refusal_in_an_epoch(record: Record) -> Call:
    refusals = (call for call in record.calls if call.purpose == "answers" and call.status == 503)
    return next(call for call in refusals if EPOCH_REFUSAL in str(call.reply))


def note_on_a_run_that_is_not_listed(record: Record) -> tuple[Json, Json]:
    """As at a depot that has yet to hear of a move. Gives the run as it was seen, and the audit log's entry."""
    seen = probes_excursion(record, explained=False) | {"id": "local", "start": 1000, "end": 9000}
    at, words = record.calls[-1].received + 1, {"note": "unplaced"}
    record.calls += [
        Call("browsing", STEADY, "GET", "excursions", None, at, at, 200, {"excursions": [seen]}),
        Call("note", STEADY, "POST", "excursions/local/acknowledge", words, at, at, 200, words),
    ]
    entry = {"what": f"acknowledged local of {PROBE} under warm, which is not listed, for admin: unplaced"}
    record.answered("audit")[-1].reply.append(entry)
    return seen, entry


def owing(record: Record) -> list[tuple[Json, Json]]:
    """Each reply that has older windows, with each of its sources that owes."""
    return [(call.reply, it) for call in record.answered("windows") for it in call.reply["sources"] if it["owed"]]


def imports_that_succeeded(record: Record) -> list[Command]:
    return [it for it in record.commands if it.words[0] == "import" and it.code == 0]


def tries_of_the_first_visitor(record: Record, node: str) -> list[Call]:
    name = record.answered("visitor")[0].body["name"]
    return [call for call in record.calls if (call.purpose, call.node) == (name, node)]


def empty_lacks(record: Record) -> None:
    for call in record.answered("reader"):
        if call.path.startswith("ask"):
            call.reply["lacks"] = []


def shift_figure(figure: Json, by: float) -> None:
    for key in ("value", "low", "high"):
        figure[key] += by


@breaks(Promise.NOT_LOST, readings.judge)
def a_reading_never_counts(record: Record) -> None:
    rewrite_row(command(record, "record", PROBE), lambda _: [])


@breaks(Promise.NOT_LOST, readings.judge)
def a_lost_disk_takes_a_reading_that_was_covered(record: Record) -> None:
    facts = Facts(record)
    loss = next(loss for depot in DEPOTS for loss in facts.lost_disks(depot))
    covered = [it.call for it in receipts(facts) if it.call.node == loss.node and it.confirmed_at < loss.began]
    covered[-1].body[0]["time"] += 1


@breaks(Promise.NOT_DOUBLED, readings.judge)
def a_reading_counts_at_two_depots(record: Record) -> None:
    rewrite_row(command(record, "record", PROBE), lambda row: [row, row.replace(STEADY, "d1")])


@breaks(Promise.NOT_INVENTED, readings.judge)
def another_value_counts_than_was_sent_first(record: Record) -> None:
    next(call for call in record.calls if call.purpose == "readings" and call.node == STEADY).body[0]["value"] += 0.001


@breaks(Promise.LOSS_SHOWN, readings.judge)
def a_disk_takes_a_reading_with_it_in_silence(record: Record) -> None:
    next(it for it in receipts(Facts(record)) if it.may_be_lost).call.body[0]["time"] += 1
    for _, source in Facts(record).sources():
        source["reset_at"] = None


@breaks(Promise.LOSS_SHOWN, readings.judge)
def a_reset_is_shown_later_than_the_reading_that_it_took(record: Record) -> None:
    lost = next(it for it in receipts(Facts(record)) if it.may_be_lost).call
    lost.body[0]["time"] += 1
    for _, source in Facts(record).sources():
        source["reset_at"] = lost.reply["through"] + 1


@breaks(Promise.NOT_REFUSED, readings.judge)
def a_good_reading_is_rejected(record: Record) -> None:
    steady_batch(record).reply["rejected"].append({"index": 0, "reason": "too old"})


@breaks(Promise.NOT_REFUSED, readings.judge)
def a_root_answers_500(record: Record) -> None:
    record.answered("answers")[1].status = 500


@breaks(Promise.RECEIPT, readings.judge)
def a_batch_counts_only_because_it_was_sent_again(record: Record) -> None:
    receipt = steady_batch(record).reply
    receipt["through"] = receipt["logged_at"] = receipt["logged_at"] - 1


@breaks(Promise.LOGGED_AT, readings.judge)
def a_batch_is_logged_before_it_is_sent(record: Record) -> None:
    call = steady_batch(record)
    call.sent = call.reply["logged_at"] + 251


@breaks(Promise.LABELS, readings.judge)
def a_batch_counts_under_another_fleet(record: Record) -> None:
    steady_batch(record).reply["fleet"] += 1


@breaks(Promise.MOVE, readings.judge)
def readings_count_at_the_old_depot_after_a_move(record: Record) -> None:
    next(call for call in record.answered("fleet") if call.reply.get("moved_at")).reply["moved_at"] = 1


@breaks(Promise.LOG, readings.judge)
def a_depot_lacks_a_reading_that_counts(record: Record) -> None:
    log = record.answered("log")[0]
    log.reply = "\n".join(log.reply.splitlines()[:-1])


@breaks(Promise.COUNT, sources.judge)
def a_source_counts_one_more(record: Record) -> None:
    last_source(record)["readings"] += 1


@breaks(Promise.WATERMARKS, sources.judge)
def more_is_copied_than_is_covered(record: Record) -> None:
    last_source(record)["copied_to"] = last_source(record)["covered_to"] + 1


@breaks(Promise.FORWARD, sources.judge)
def a_root_serves_an_old_snapshot(record: Record) -> None:
    snapshots = record.answered("answers")
    snapshots[-1].reply = snapshots[-8].reply


@breaks(Promise.FORWARD, sources.judge)
def one_row_covers_less_than_it_did(record: Record) -> None:
    last_snapshot(record)["answers"][0]["rows"][0]["coverage"][STEADY] = 1


@breaks(Promise.FORWARD, sources.judge)
def an_epoch_takes_the_version_back(record: Record) -> None:
    after = next(call for call in record.answered("answers") if call.sent > record.epochs()[0].ended)
    after.reply["version"] = 1


@breaks(Promise.FORWARD, sources.judge)
def an_epoch_covers_less_than_its_backup(record: Record) -> None:
    epoch = max(record.epochs(), key=lambda it: it.back_to)
    after = next(call for call in record.answered("answers") if call.sent > epoch.ended)
    after.reply["sources"][0]["covered_to"] = 1


@breaks(Promise.TIME, sources.judge)
def the_time_is_wrong(record: Record) -> None:
    last_snapshot(record)["time"] -= 6000


@breaks(Promise.STALE, sources.judge)
def a_depot_is_stale_a_millisecond_late(record: Record) -> None:
    last_source(record)["covered_to"] = last_snapshot(record)["time"] - 10_001


@breaks(Promise.STALE, sources.judge)
def a_dead_depot_is_shown_as_current(record: Record) -> None:
    call = record.answered("answers")[-1]
    record.faults.append(Fault("kill", STEADY, call.sent - 11_000, call.received + 1))


@breaks(Promise.SILENT, sources.judge)
def a_quiet_sensor_is_not_listed(record: Record) -> None:
    del last_source(record)["silent"][PROBE]


@breaks(Promise.SILENT, sources.judge)
def every_sensor_is_called_silent(record: Record) -> None:
    for _, source in Facts(record).sources():
        source["silent"] = dict.fromkeys(SENSORS) | source["silent"]


@breaks(Promise.SILENT, sources.judge)
def a_prompt_sensor_is_called_behind(record: Record) -> None:
    last_source(record)["behind"] = [PROBE]


@breaks(Promise.SILENT, sources.judge)
def a_sensor_that_is_behind_passes_for_live(record: Record) -> None:
    for _, source in Facts(record).sources():
        for name in source.pop("behind", []):
            del source["silent"][name]


@breaks(Promise.PROGRESS, sources.judge)
def a_depot_is_stale_for_nothing(record: Record) -> None:
    last_source(record)["stale"] = True


@breaks(Promise.RECOVERY, sources.judge)
def a_reading_stays_pending(record: Record) -> None:
    last_source(record)["pending"] = 1


def out_of_bound(name: str) -> Doctor:
    def doctor(record: Record) -> None:
        query = QUERIES[name]
        row = [row for row in last_rows(record, name) if row["value"] is not None and not row.get("superseded")][-1]
        figure = row["values"]["a"] if len(query.items) > 1 else row
        bound = abs(figure["value"]) * query.within / 100 if query.is_relative else query.within
        shift_figure(figure, -2.1 * bound - 0.03)

    doctor.__name__ = f"{name}_is_out_of_bound"
    return doctor


DOCTORINGS += [(Promise.BOUND, rows.judge, out_of_bound(name)) for name in QUERIES]


@breaks(Promise.BOUND, rows.judge)
def a_settled_row_is_only_within_bound(record: Record) -> None:
    next(row for row in last_rows(record, "hours") if row["settled"])["value"] += 1


@breaks(Promise.BOUND, rows.judge)
def a_row_covers_more_than_it_says(record: Record) -> None:
    for row in last_rows(record, "count"):
        row["coverage"][STEADY] = None


@breaks(Promise.ROWS, rows.judge)
def a_past_window_is_missing(record: Record) -> None:
    shown = last_rows(record, "count")
    shown.remove(next(row for row in shown if row["value"]))


@breaks(Promise.RANKING, rows.judge)
def a_ranking_lacks_its_first(record: Record) -> None:
    del last_rows(record, "warmest")[0]


@breaks(Promise.SETTLED, rows.judge)
def an_open_window_is_settled(record: Record) -> None:
    last_rows(record, "count")[-1]["settled"] = True


@breaks(Promise.SETTLED, rows.judge)
def an_old_window_never_settles(record: Record) -> None:
    last_rows(record, "count")[0]["settled"] = False


@breaks(Promise.SINCE, rows.judge)
def a_restore_forgets_a_query(record: Record) -> None:
    last_rows(record, "past")
    last_snapshot(record)["answers"] = [it for it in last_snapshot(record)["answers"] if it["query"] != "past"]


@breaks(Promise.LISTED, excursions.judge)
def one_list_lags_its_coverage(record: Record) -> None:
    record.answered("excursions")[-2].reply["excursions"].clear()


@breaks(Promise.LISTED, excursions.judge)
def an_excursion_is_listed_twice(record: Record) -> None:
    last_list(record).append(probes_excursion(record, explained=False) | {"id": "twin"})


@breaks(Promise.TRUE_RUNS, excursions.judge)
def an_excursions_peak_is_wrong(record: Record) -> None:
    probes_excursion(record, explained=False)["max"] -= 0.01


@breaks(Promise.IDS, excursions.judge)
def an_id_changes(record: Record) -> None:
    record.answered("excursions")[-2].reply["excursions"][0]["id"] = "former"


@breaks(Promise.IDS, excursions.judge)
def a_restore_with_a_whole_vault_lists_them_again_only_later(record: Record) -> None:
    restore = next(fault for fault in reversed(record.faults) if fault.kind == "restore")
    next(call for call in record.answered("excursions") if call.sent > restore.ended).reply["excursions"].clear()


@breaks(Promise.TRUE_RUNS, excursions.judge)
def a_run_that_was_disproved_is_not_withdrawn(record: Record) -> None:
    paged_and_withdrawn(record)["withdrawn"] = False


@breaks(Promise.WITHDRAWN, shift.judge)
def a_withdrawn_excursion_keeps_its_length(record: Record) -> None:
    paged_and_withdrawn(record)["end"] += 8000


@breaks(Promise.WITHDRAWN, shift.judge)
def a_withdrawn_excursion_is_left_firing(record: Record) -> None:
    _, alert = Facts(record).alerts[paged_and_withdrawn(record)["id"]][-1]
    alert["endsAt"] = "2100-01-01T00:00:00Z"


@breaks(Promise.IMPORTED, imports.judge)
def a_misused_flag_hides_a_live_excursion(record: Record) -> None:
    standing = (it for it in last_list(record) if it["rule"] == WARM and not it["withdrawn"])
    next(it for it in standing if DEPOTS[it["depot"]].misuses_history)["imported"] = True


@breaks(Promise.IMPORTED, imports.judge)
def old_readings_are_imported_without_the_flag(record: Record) -> None:
    for call in record.calls:
        call.path = call.path.removesuffix("?history=true")


@breaks(Promise.IMPORTED, imports.judge)
def history_is_never_imported(record: Record) -> None:
    for excursion in last_list(record):
        excursion["imported"] = False


@breaks(Promise.IMPORTED, imports.judge)
def history_pages(record: Record) -> None:
    delivery, alert = next(iter(Facts(record).alerts.values()))[0]
    imported = (it["id"] for it in last_list(record) if it["imported"])
    delivery.body += [alert | {"labels": alert["labels"] | {"excursion": name}} for name in imported]


@breaks(Promise.IDS, excursions.judge)
def a_depot_has_another_id(record: Record) -> None:
    record.answered("own excursions")[0].reply["excursions"][0]["id"] = "local"


@breaks(Promise.EXPLAINED, shift.judge)
def a_failure_passes_for_a_defrost(record: Record) -> None:
    probes_excursion(record, explained=False)["explained"] = True


@breaks(Promise.EXPLAINED, shift.judge)
def a_defrost_is_not_explained(record: Record) -> None:
    probes_excursion(record, explained=True)["explained"] = False


@breaks(Promise.PAGED, shift.judge)
def an_excursion_pages_nobody(record: Record) -> None:
    excuses = ("explained", "acknowledged", "withdrawn", "imported")
    unpaged = next(it["id"] for it in last_list(record) if not any(it[excuse] for excuse in excuses))
    for delivery in record.deliveries:
        if delivery.path.endswith("/alerts"):
            delivery.body = [alert for alert in delivery.body if alert["labels"].get("excursion") != unpaged]


@breaks(Promise.SIREN, shift.judge)
def a_siren_is_left_sounding(record: Record) -> None:
    over = probes_excursion(record, explained=False)
    record.deliveries.append(replace(record.deliveries[-1], path=f"/siren/{STEADY}", body={"open": [over]}))


@breaks(Promise.NOTES, notes.judge)
def notes_are_kept_twice(record: Record) -> None:
    for excursion in last_list(record):
        excursion["acknowledgements"] *= 2


@breaks(Promise.NOTES, notes.judge)
def notes_are_lost(record: Record) -> None:
    for excursion in last_list(record):
        excursion["acknowledgements"] = []


@breaks(Promise.NOTES, notes.judge)
def a_note_is_on_another_sensors_excursion(record: Record) -> None:
    next(it for it in last_list(record) if it["acknowledgements"])["sensor"] = "s14"


@breaks(Promise.NOTES, notes.judge)
def a_note_on_a_run_that_is_not_listed_is_shown_nowhere(record: Record) -> None:
    _, entry = note_on_a_run_that_is_not_listed(record)
    entry["what"] = ""


@breaks(Promise.NOTES, notes.judge)
def a_note_stays_in_the_audit_log_though_its_run_is_listed(record: Record) -> None:
    seen, _ = note_on_a_run_that_is_not_listed(record)
    seen |= probes_excursion(record, explained=False) | {"id": seen["id"]}


@breaks(Promise.VAULT, restores.judge)
def a_vault_that_is_away_passes_for_whole(record: Record) -> None:
    last = record.answered("status")[-1]
    record.faults.append(Fault("vault", "vault", last.sent - 11_000, last.received + 1))


@breaks(Promise.VAULT, restores.judge)
def the_vault_stays_behind(record: Record) -> None:
    record.answered("status")[-1].reply["vault"] = "behind"


@breaks(Promise.VAULT, restores.judge)
def a_restore_with_a_whole_vault_begins_an_epoch(record: Record) -> None:
    record.faults = [replace(fault, kind="restore") if fault.kind == "epoch" else fault for fault in record.faults]


@breaks(Promise.EPOCH, restores.judge)
def an_epoch_answers_before_it_is_accepted(record: Record) -> None:
    refused = refusal_in_an_epoch(record)
    refused.status, refused.reply = 200, last_snapshot(record)


@breaks(Promise.EPOCH, restores.judge)
def an_epoch_refuses_excursions_too(record: Record) -> None:
    refusal_in_an_epoch(record).path = "excursions"


@breaks(Promise.EPOCH, restores.judge)
def an_epoch_is_not_audited(record: Record) -> None:
    record.answered("audit")[-1].reply.clear()


@breaks(Promise.ASK, archive.judge)
def ask_gives_a_wrong_count(record: Record) -> None:
    rewrite_row(command(record, "ask", "count"), lambda row: [row + "0"])


@breaks(Promise.RULES_TEST, archive.judge)
def rules_test_misses_a_run(record: Record) -> None:
    rewrite_row(command(record, "rules"), lambda _: [])


@breaks(Promise.REVOKED, tokens.judge)
def a_revoked_token_works(record: Record) -> None:
    next(call for call in reversed(record.calls) if call.purpose == "revoked").status = 200


@breaks(Promise.SCOPE, tokens.judge)
def a_customer_sees_everything(record: Record) -> None:
    record.answered("customer")[0].reply = last_snapshot(record)


@breaks(Promise.ENDS, tokens.judge)
def a_root_takes_a_token_after_its_end(record: Record) -> None:
    tries_of_the_first_visitor(record, "r1")[-1].status = 200


@breaks(Promise.ENDS, tokens.judge)
def a_depot_takes_a_token_after_its_end(record: Record) -> None:
    tries_of_the_first_visitor(record, STEADY)[-1].status = 200


@breaks(Promise.ENDS, tokens.judge)
def tokens_end_five_seconds_early(record: Record) -> None:
    for made in record.answered("visitor"):
        for call in record.answered(made.body["name"]):
            if call.sent > made.sent + (VISIT - 5) * 1000:
                call.status = 401


@breaks(Promise.SPACING, sources.judge)
def reports_are_three_beats_apart(record: Record) -> None:
    last_snapshot(record)["spacing"] = 6000


@breaks(Promise.OWED, debts.judge)
def a_debt_is_never_paid(record: Record) -> None:
    last_source(record)["owed"] = owing(record)[0][1]["owed"]


@breaks(Promise.OWED, debts.judge)
def a_short_cut_is_owed(record: Record) -> None:
    owed = owing(record)[0][1]["owed"]
    owed[0] = owed[1] - 100_000


@breaks(Promise.OWED, debts.judge)
def a_window_that_is_owed_settles(record: Record) -> None:
    for answer in owing(record)[0][0]["answers"]:
        for row in answer["rows"]:
            row["settled"] = True


@breaks(Promise.BOUND, rows.judge)
def a_row_does_not_say_that_it_lacks_what_is_owed(record: Record) -> None:
    snapshot, source = owing(record)[0]
    record.calls = [it for it in record.calls if it.purpose not in ("answers", "windows") or it.reply is snapshot]
    for answer in snapshot["answers"]:
        for row in answer["rows"]:
            row["coverage"].pop(source["depot"], None)


@breaks(Promise.LISTED, excursions.judge)
def a_list_does_not_say_that_it_lacks_what_is_owed(record: Record) -> None:
    for call in record.answered("excursions"):
        call.reply.pop("lacking", None)


@breaks(Promise.IMPORT, imports.judge)
def a_file_is_read_in_the_wrong_zone(record: Record) -> None:
    for item in imports_that_succeeded(record)[0].meant:
        item["time"] += 3_600_000


@breaks(Promise.IMPORT, imports.judge)
def an_import_succeeds_without_a_row(record: Record) -> None:
    imports_that_succeeded(record)[0].meant.append({"sensor": PROBE, "time": 1000, "value": 4})


@breaks(Promise.IMPORT, imports.judge)
def an_import_calls_everything_history(record: Record) -> None:
    next(it for it in imports_that_succeeded(record) if "--history" in it.words).words.remove("--history")


@breaks(Promise.EDITS, edits.judge)
def an_edit_of_a_query_is_undone(record: Record) -> None:
    answers = (it for call in record.answered("answers") for it in call.reply["answers"])
    first = next(answer for answer in answers if answer["query"] == EDITED)
    last_snapshot(record)["answers"].insert(0, first)


@breaks(Promise.EDITS, edits.judge)
def a_depot_keeps_another_home(record: Record) -> None:
    for source in last_snapshot(record)["sources"]:
        source["home"] = "h0"


@breaks(Promise.EDITS, edits.judge)
def a_sensor_that_was_added_is_forgotten(record: Record) -> None:
    record.answered("sensors")[-1].reply["sensors"].clear()


@breaks(Promise.RULE_EDITS, edits.judge)
def a_new_rule_misses_a_depot(record: Record) -> None:
    last_list(record)[:] = [it for it in last_list(record) if (it["rule"], it["depot"]) != (TRIAL, STEADY)]


@breaks(Promise.RULE_EDITS, edits.judge)
def two_versions_of_a_rule_both_list_a_run(record: Record) -> None:
    last_list(record).extend([it for it in last_list(record) if it["rule"] == TRIAL])


@breaks(Promise.RULE_EDITS, edits.judge)
def an_excursion_outlives_its_rule(record: Record) -> None:
    next(it for it in last_list(record) if it["rule"] == TRIAL and it["cut"] and not it["withdrawn"])["end"] = None


@breaks(Promise.READER, reader.judge)
def the_reader_leaves_out_a_reading(record: Record) -> None:
    last = record.answered("reader")[-1]
    last.reply = "\n".join(last.reply.splitlines()[:-1])


@breaks(Promise.READER_LATE, reader.judge)
def the_reader_leaves_out_what_came_late(record: Record) -> None:
    empty_lacks(record)


@breaks(Promise.READER, reader.judge)
def the_reader_does_not_say_what_it_lacks(record: Record) -> None:
    empty_lacks(record)


@breaks(Promise.READER, reader.judge)
def the_reader_shows_a_customer_everything(record: Record) -> None:
    record.answered("reader")[-1].purpose = "customer's reader"
