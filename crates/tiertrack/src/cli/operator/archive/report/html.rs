//! A report as one HTML file, with no script and nothing to fetch.

use std::ops::Range;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tiertrack_archive::Point;
use tiertrack_intake::parse::Thousandths;
use tiertrack_query::{Millis, Time, Zone};

use super::Report;
use super::chart::chart;
use super::excursions::{Acknowledgement, Excursion};
use super::figures::{Figures, Outside};
use super::rejected::Spell;
use super::section::{Cause, Section};
use crate::utc::in_zone;

const NONE: &str = "–";
const WITHHELD: &str = "Withheld, as perhaps about other labels";

pub fn page(report: &Report) -> Markup {
    let Report { title, archive, period, zone, made_at, sections, is_migrated, lacks, only } = report;
    let (zone_name, zone) = (&zone.name, zone.zone);
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { "Record of " (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 { "Record of " (title) }
                p.period { (when(period.start, zone)) " to " (when(period.end - 1, zone)) " " (zone_name) }
                p.note {
                    "Made at " (when(*made_at, zone)) " by tiertrack " (env!("CARGO_PKG_VERSION")) " from " (archive) ". "
                    "Every reading used was checked against its SHA-256 checksum."
                    @if *is_migrated { " Readings that a release before 0.4 archived have the labels that their sensors had at the upgrade." }
                    @if !only.is_all() { " Excursions were looked up with a token for sensors with " (only) "." }
                    @for remark in lacks { " " strong { (remark) } }
                }
                @if sections.len() > 1 { (summary(sections)) }
                @for it in sections { (section(it, period, zone)) }
                (method(zone_name))
            }
        }
    }
}

fn summary(sections: &[Section]) -> Markup {
    html! {
        table.figures {
            thead { tr {
                @for heading in ["Sensor", "Readings", "Least", "Greatest", "Mean", "MKT, °C", "Out of range", "In gaps", "Excursions", "Rejected"] {
                    th { (heading) }
                }
            } }
            @for section @ Section { sensor, figures, rejected, excursions, .. } in sections {
                tr {
                    td { (sensor.name) }
                    td.flag[figures.readings == 0] { (grouped(figures.readings)) }
                    td { (value(figures.least)) }
                    td { (value(figures.greatest)) }
                    td { (decimal(figures.mean())) }
                    td { (decimal(kinetic(section))) }
                    td.flag[[figures.below, figures.above] != [Outside::default(); 2]] { (out_of_range(figures)) }
                    td.flag[!figures.gaps.is_empty()] { (span(figures.time_in_gaps())) }
                    td.flag[section.why_fewer.is_some() || excursions.as_ref().is_some_and(|found| !found.is_empty())] {
                        (excursion_count(section).as_deref().unwrap_or("not asked"))
                    }
                    td.flag[!rejected.is_empty()] { (count_of(rejected)) }
                }
            }
        }
    }
}

fn section(section: &Section, whole: &Range<Time>, zone: Zone) -> Markup {
    let Section {
        sensor,
        depots,
        figures,
        why_less,
        causes,
        reach,
        rejected,
        pending,
        excursions,
        withdrawn,
        why_fewer,
    } = section;
    let labels = sensor.labels.iter().filter(|(column, value)| *column != "depot" && !value.is_empty());
    let depots = if depots.is_empty() { sensor.labels.get("depot").cloned() } else { Some(depots.join(", ")) };
    let about: Vec<_> = depots
        .map(|it| format!("depot {it}"))
        .into_iter()
        .chain(labels.map(|it| format!("{} {}", it.0, it.1)))
        .collect();
    html! {
        section {
            div.together {
                h2 { (sensor.name) " " small { (about.join(" · ")) } }
                @if figures.period != *whole {
                    p.flag {
                        "This section covers only " (when(figures.period.start, zone)) " to " (when(figures.period.end - 1, zone)) ". "
                        "For the rest of the period, " (why_less) "."
                    }
                }
                @if !figures.elsewhere.is_empty() {
                    p.note { "For " (span(figures.time_elsewhere())) " in between, " (why_less) ". That time is not in this section." }
                }
                @if let Some(reach) = reach {
                    p.note { "The archive is behind the depot's own log, which it has up to " (when(*reach, zone)) ". A later upload may fill a gap." }
                }
                @if *pending > 0 {
                    p.flag { "Pending readings, which do not count yet and are in no figure: " (grouped(*pending as u64)) }
                }
                @if figures.readings == 0 {
                    p.flag { "No readings in this period. Nothing can be said of this sensor." }
                } @else {
                    (chart(figures, zone))
                    (facts(section, zone))
                }
            }
            h3 { "Gaps, where readings are missing or over " (span(figures.longest_wait)) " apart: " (figures.gaps.len()) }
            @if !figures.gaps.is_empty() {
                table {
                    thead { tr { th { "From" } th { "To" } th { "Length" } th { "What the archive shows" } } }
                    @for (gap, causes) in figures.gaps.iter().zip(causes) {
                        tr {
                            td.time { (when(gap.start, zone)) }
                            td.time { (when(gap.end, zone)) }
                            td.time { (span(gap.end - gap.start)) }
                            td {
                                @if causes.is_empty() { "The depot logged nothing from it at that time." }
                                (Vec::from_iter(causes.iter().copied().map(in_words)).join(" "))
                            }
                        }
                    }
                }
            }
            @if !rejected.is_empty() { (rejected_list(rejected, zone)) }
            h3 { "Excursions: " (excursion_count(section).as_deref().unwrap_or("not looked up, since no control room was given")) }
            @if let Some(why) = why_fewer { p.flag { "Some may be missing, since " (why) "." } }
            (excursion_list(excursions.as_deref().unwrap_or_default(), figures, zone))
            @if !withdrawn.is_empty() { (withdrawn_list(withdrawn, zone)) }
        }
    }
}

/// `None` if no root was asked.
fn excursion_count(Section { excursions, why_fewer, figures, .. }: &Section) -> Option<String> {
    Some(match excursions.as_ref()?.len() {
        0 if why_fewer.is_some() || figures.readings == 0 => "unknown".into(),
        count if why_fewer.is_some() => format!("at least {count}"),
        count => count.to_string(),
    })
}

fn in_words(cause: Cause) -> &'static str {
    match cause {
        Cause::OtherLabels => {
            "Its readings of that time were logged under other labels. A report on the sensor has them."
        }
        Cause::Lost => "The depot's log was lost for some or all of it.",
        Cause::Pending => "Readings of that time are pending.",
        Cause::Rejected => "The depot rejected readings of that time. They are listed below.",
        Cause::PerhapsRejected => "Some of the rejected readings that are listed below may be of that time.",
        Cause::NotArchived => "Some or all of it is not archived yet, or is missing.",
        Cause::Uploaded => {
            "The depot has readings of that time, which are not archived yet. Make this report again in a minute or two."
        }
        Cause::PerhapsUploaded => "The depot may have readings of that time, which are not archived yet.",
        Cause::LostIfLate => "The depot logged nothing of that time, unless it came late, in a stretch that was lost.",
    }
}

fn facts(section: &Section, zone: Zone) -> Markup {
    let figures = &section.figures;
    let length = figures.period.end - figures.period.start - figures.time_elsewhere();
    let share = 1.0 - figures.time_in_gaps() as f64 / length as f64;
    let extreme = |name, point: Option<Point>| {
        html! {
            div { dt { (name) } dd { (value(point)) } @if let Some(point) = point { dd.note { (when(point.time, zone)) } } }
        }
    };
    let outside = |name, limit: Option<i64>, outside: Outside| {
        html! {
            div {
                dt { (name) " " @if let Some(limit) = limit { (Thousandths(limit)) } @else { "the limit" } }
                @if limit.is_some() {
                    dd.flag[outside != Outside::default()] { (span(outside.time)) }
                    dd.note { (grouped(outside.readings)) " readings" }
                    @if outside.then_unknown > 0 {
                        dd.flag { "and up to " (span(outside.then_unknown)) " more, in gaps after them" }
                    }
                } @else {
                    dd { "no limit given" }
                }
            }
        }
    };
    html! {
        dl {
            (extreme("Least", figures.least))
            (extreme("Greatest", figures.greatest))
            div { dt { "Mean" } dd { (decimal(figures.mean())) } }
            div { dt { "Mean kinetic temperature, °C" } dd { (decimal(kinetic(section))) } }
            (outside("Time below", figures.limits.low, figures.below))
            (outside("Time above", figures.limits.high, figures.above))
            div { dt { "Readings" } dd { (grouped(figures.readings)) } }
            div {
                dt { "Period on record" }
                // Rounded down, so that only a whole record shows 100%.
                dd.flag[!figures.gaps.is_empty()] { (format!("{:.2}%", (share * 10_000.0).floor() / 100.0)) }
                dd.note { (span(figures.time_in_gaps())) " in gaps" }
            }
        }
    }
}

fn rejected_list(spells: &[Spell], zone: Zone) -> Markup {
    html! {
        h3.flag { "Rejected readings, which are in no figure above: " (count_of(spells)) }
        table {
            thead { tr { th { "From" } th { "To" } th { "Readings" } th { "Values" } th { "The depot refuses" } } }
            @for spell @ Spell { dates, values, is_shared, .. } in spells {
                tr {
                    td.time { (when(dates.0, zone)) }
                    td.time { (when(dates.1, zone)) }
                    td { (count_of(std::slice::from_ref(spell))) }
                    @if *is_shared { td { (WITHHELD) } } @else { td.time { (Thousandths(values.0)) " to " (Thousandths(values.1)) } }
                    td { (spell.why()) }
                }
            }
        }
    }
}

fn count_of(spells: &[Spell]) -> String {
    let count = grouped(spells.iter().map(|spell| spell.count).sum());
    if spells.iter().all(|spell| spell.is_exact) { count } else { format!("up to {count}") }
}

fn excursion_list(excursions: &[Excursion], figures: &Figures, zone: Zone) -> Markup {
    html! {
        @if !excursions.is_empty() {
            table {
                thead { tr { th { "Rule" } th { "From" } th { "To" } th { "In this period" } th { "Values" } th { "Acknowledged" } } }
                @for it @ Excursion { rule, start, end, cut, acknowledgements, is_shared, .. } in excursions {
                    tr {
                        td { (rule) }
                        td.time { (when(*start, zone)) }
                        td.time { (end.map_or("still open".into(), |end| when(end, zone))) @if *cut { br; "cut short" } }
                        @let part = (*start).max(figures.period.start)..end.unwrap_or(Time::MAX).min(figures.period.end - 1);
                        @let unknown = figures.time_in_gaps_within(&part);
                        td.time { (span(part.end - part.start)) @if unknown > 0 { br; (span(unknown)) " of it in gaps" } }
                        @match it.values() {
                            Some((min, max)) => td.time {
                                (min) " to " (max)
                                @if *is_shared { br; "in this section" } @else if it.min_max_exact == Some(false) { br; "or less extreme" }
                            },
                            None => td { "None of its readings is in this section" },
                        }
                        @if it.values().is_none() {
                            td { (NONE) }
                        } @else if acknowledgements.is_empty() && it.explained {
                            td { "No need: its rule explains it" }
                        } @else if acknowledgements.is_empty() && it.imported {
                            td { "No need: it was imported as history" }
                        } @else if acknowledgements.is_empty() {
                            td.flag { "By nobody" }
                        } @else {
                            td { @for it in acknowledgements { div { (acknowledgement(it, zone)) } } }
                        }
                    }
                }
            }
        }
    }
}

fn withdrawn_list(excursions: &[Excursion], zone: Zone) -> Markup {
    html! {
        h3 { "Withdrawn, and not counted above: " (excursions.len()) }
        table {
            thead { tr { th { "Rule" } th { "From" } th { "Later readings showed" } th { "Notes" } } }
            @for Excursion { rule, start, joined_to, acknowledgements, .. } in excursions {
                tr {
                    td { (rule) }
                    td.time { (when(*start, zone)) }
                    td { @if joined_to.is_some() { "That it was a part of another" } @else { "That it did not last long enough" } }
                    td { @for it in acknowledgements { div { (acknowledgement(it, zone)) } } }
                }
            }
        }
    }
}

fn acknowledgement(Acknowledgement { by, at, note }: &Acknowledgement, zone: Zone) -> Markup {
    html! {
        @if by.is_empty() { (when(*at, zone)) br; (WITHHELD) } @else { (by) ", " (when(*at, zone)) br; q { (note) } }
    }
}

fn method(zone_name: &str) -> Markup {
    html! {
        footer.together {
            p.note {
                "Times are the sensors' own, in " (zone_name) ". Each reading is weighted by the time until the next. The last one before "
                "the period stands as it starts, and is then among the extremes. Nothing is assumed "
                "about a gap: it is shaded in the chart, and left out of the means and of the time out of range. A value on "
                "a limit is in range. The chart spans each moment's least and greatest value. Mean kinetic temperature "
                "(MKT) takes the values as °C, with an activation energy of 83.144 kJ/mol. Readings have the labels that "
                "they were logged under. Excursions are those of the control room's rules, whose limits may differ from the chart's. "
                "An excursion lasts until a reading ends it, across any gap, so it may be longer than the time out of range. "
                "It keeps them for 400 days, so older ones are not listed. A rejected reading counts each time that it was "
                "sent, and is dated by the depot if its own time is impossible. Releases before 0.4 kept no note of any."
            }
            p.signature { span { "Reviewed by" } span { "Date" } span { "Signature" } }
        }
    }
}

fn kinetic(section: &Section) -> Option<f64> {
    section.figures.mean_kinetic_temperature().filter(|_| section.sensor.is_thermometer())
}

fn out_of_range(figures: &Figures) -> String {
    let (known, unknown) =
        (figures.below.time + figures.above.time, figures.below.then_unknown + figures.above.then_unknown);
    match figures.limits.low.or(figures.limits.high) {
        None => "no limits".into(),
        Some(_) if figures.watched == 0 => "unknown".into(),
        Some(_) if unknown > 0 => format!("{} to {}", span(known), span(known + unknown)),
        Some(_) => span(known),
    }
}

/// To the second, with its offset from UTC if it has one, since a local hour may come twice.
fn when(time: Time, zone: Zone) -> String {
    let text = in_zone(time, zone);
    let (clock, offset) = (&text[.."2027-01-04T09:30:00".len()], &text["2027-01-04T09:30:00.000".len()..]);
    format!("{} {}", clock.replace('T', " "), offset.trim_start_matches('Z')).trim_end().into()
}

/// In its two largest units. Any time at all is at least a second.
fn span(length: Millis) -> String {
    let seconds = ((length + 500) / 1000).max(length.min(1));
    match (seconds / 86_400, seconds / 3600 % 24, seconds / 60 % 60, seconds % 60) {
        (0, 0, 0, seconds) => format!("{seconds} s"),
        (0, 0, minutes, seconds) => format!("{minutes} min {seconds} s"),
        (0, hours, minutes, _) => format!("{hours} h {minutes} min"),
        (days, hours, ..) => format!("{days} d {hours} h"),
    }
}

fn value(point: Option<Point>) -> String {
    point.map_or(NONE.into(), |point| Thousandths(point.value).to_string())
}

fn decimal(value: Option<f64>) -> String {
    value.map_or(NONE.into(), |value| format!("{value:.2}"))
}

fn grouped(count: u64) -> String {
    indicatif::HumanCount(count).to_string()
}
