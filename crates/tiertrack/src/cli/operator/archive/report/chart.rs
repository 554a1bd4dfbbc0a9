//! A sensor's chart, as SVG that reads the same in black and white.
//!
//! Each column is drawn from its least value to its greatest, so that no spike is averaged away.

use std::fmt::Write;

use maud::{Markup, html};
use tiertrack_intake::parse::Thousandths;
use tiertrack_query::{Millis, Time, Zone};

use super::figures::{COLUMNS, Figures};
use crate::utc::rfc3339;

const WIDTH: f64 = COLUMNS as f64;
const HEIGHT: f64 = 190.0;
const MINUTE: Millis = 60_000;
const DAY: Millis = 1440 * MINUTE;

pub fn chart(figures: &Figures, zone: Zone) -> Markup {
    let limits = [("min", figures.limits.low), ("max", figures.limits.high)];
    let extremes = [figures.least, figures.greatest].map(|point| point.map(|point| point.value));
    let values = || extremes.into_iter().chain(limits.map(|limit| limit.1)).flatten();
    let (least, greatest) = (values().min().unwrap_or(0), values().max().unwrap_or(0));
    let step = value_step(greatest - least);
    let (bottom, top) = ((least - 1).div_euclid(step) * step, (greatest.div_euclid(step) + 1) * step);
    let y = |value: i64| tenths(HEIGHT * (top - value) as f64 / (top - bottom) as f64);
    let x = |time: Time| tenths(WIDTH * figures.share_of_period(time));

    let mut trace = String::new();
    for (place, column) in figures.columns.iter().enumerate().filter_map(|(place, it)| Some((place, (*it)?))) {
        let pen = if column.follows_gap || trace.is_empty() { 'M' } else { 'L' };
        write!(trace, "{pen}{place}.5 {}V{}", y(column.least), y(column.greatest)).expect("a string can grow");
    }
    // Thousands of short gaps would otherwise be thousands of shapes on top of one another.
    let mut shaded: Vec<(f64, f64)> = Vec::new();
    for (from, to) in figures.gaps.iter().map(|gap| (x(gap.start), x(gap.end).max(x(gap.start) + 1.0))) {
        match shaded.last_mut().filter(|last| from <= last.1) {
            Some(last) => last.1 = to,
            None => shaded.push((from, to)),
        }
    }
    html! {
        svg role="img" aria-label="The readings over the period" viewBox={"-52 -8 " (WIDTH + 112.0) " " (HEIGHT + 42.0)} {
            @for (from, to) in shaded {
                rect.gap x=(from) width=(tenths(to - from)) height=(HEIGHT) {}
            }
            @for value in (bottom..=top).step_by(step as usize) {
                line.grid x2=(WIDTH) y1=(y(value)) y2=(y(value)) {}
                text x="-6" y=(y(value)) dy="4" text-anchor="end" { (Thousandths(value)) }
            }
            @for (time, date, clock) in time_marks(figures, zone) {
                line.grid x1=(x(time)) x2=(x(time)) y2=(HEIGHT + 4.0) {}
                text x=(x(time)) y=(HEIGHT + 17.0) text-anchor="middle" { (date) }
                text x=(x(time)) y=(HEIGHT + 30.0) text-anchor="middle" { (clock) }
            }
            @for (name, limit) in limits.into_iter().filter_map(|(name, limit)| Some((name, limit?))) {
                line.limit x2=(WIDTH) y1=(y(limit)) y2=(y(limit)) {}
                text.limit x=(WIDTH + 5.0) y=(y(limit)) dy="4" { (name) " " (Thousandths(limit)) }
            }
            path.trace d=(trace) {}
        }
    }
}

fn tenths(position: f64) -> f64 {
    (position * 10.0).round() / 10.0
}

/// A round step, in thousandths, that cuts `span` into at most six.
fn value_step(span: i64) -> i64 {
    let mut steps = (2..18).flat_map(|zeros| [1, 2, 5].map(|digit| digit * 10_i64.pow(zeros)));
    steps.find(|step| span / step < 6).unwrap_or(span)
}

/// Round times in the period, each with its date and, unless the marks are days apart, its time of day.
fn time_marks(figures: &Figures, zone: Zone) -> impl Iterator<Item = (Time, String, String)> {
    let (start, end) = (figures.period.start, figures.period.end);
    let within_a_day = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720].map(|minutes| minutes * MINUTE);
    let mut steps = [1000, 5000, 15_000].into_iter().chain(within_a_day).chain((1..).map(|days| days * DAY));
    let step = steps.find(|step| (end - start) / step < 8).expect("the steps grow without end");
    let digits = if step < MINUTE {
        8
    } else if step < DAY {
        5
    } else {
        0
    };
    let offset = move |time: Time| zone.local(time) - time;
    ((zone.local(start) + step - 1) / step * step..zone.local(end)).step_by(step as usize).map(move |local| {
        let time = local - offset(local - offset(local));
        let text = rfc3339(zone.local(time));
        (time, text[..10].into(), text[11..11 + digits].into())
    })
}
