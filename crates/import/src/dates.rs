//! The order of day, month and year.

use std::io::{Read, Seek};

use crate::doubts::Doubt;
use crate::likeness::Context;
use crate::rows::Rows;
use crate::written::{Day, Form, Written};
use crate::{DateOrder, Error, quoted, words};

/// The order that is given or stated, or else the only one in which all of the dates exist.
/// It is none if the first row needs no order, which spares most files a second reading.
pub fn order(
    Context { table, doubts, .. }: Context,
    given: Option<DateOrder>,
    mut rows: Rows<impl Read + Seek>,
) -> Result<Option<DateOrder>, Error> {
    let is_on_format = |line: &&str| ["format", "mmm"].iter().any(|it| line.to_lowercase().contains(it));
    let formats = table.preamble.iter().map(String::as_str).filter(is_on_format);
    let stated = words::only(table.heading_parts(table.time[0]).chain(formats).filter_map(words::date_order_in));
    if let Some(order) = given {
        if let Some(stated) = stated.filter(|&it| it != order) {
            let why = || format!("the file says that its dates are {}", stated.word());
            doubts.raise(Doubt::Dates, table.line, why, "leave out --dates, or add --overrule")?;
        }
        return Ok(Some(order));
    }
    let mut orders = stated.map_or(vec![DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd], |it| vec![it]);
    // The first row that each pair of orders reads differently.
    let mut splits: Vec<([DateOrder; 2], u64, String)> = Vec::new();
    let (mut is_needed, mut before) = (false, None);
    rows.for_each(|row| {
        if let Written::Civil(day @ Day::Unordered(parts, form), ..) = row.time {
            is_needed = true;
            if stated.is_none() && is_next_day(before.replace(parts), parts, form) {
                orders.retain(|&it| it == DateOrder::Dmy);
            }
            orders.retain(|&it| day.date(it).is_some());
            for pair in
                orders.iter().enumerate().flat_map(|(at, &one)| orders[..at].iter().map(move |&other| [other, one]))
            {
                if day.date(pair[0]) != day.date(pair[1]) && splits.iter().all(|it| it.0 != pair) {
                    splits.push((pair, row.line, quoted(row.time_text)));
                }
            }
            if orders.is_empty() {
                return Err(row.refusal(format!(
                    "{} is no date in an order that fits the rows above; see --dates",
                    quoted(row.time_text)
                )));
            }
        }
        Ok(is_needed && orders.len() > 1)
    })?;
    match splits.into_iter().find(|(pair, ..)| pair.iter().all(|it| orders.contains(it))) {
        None => Ok(is_needed.then_some(orders[0]).or(stated)),
        Some((_, line, text)) => {
            let options = Vec::from_iter(orders.iter().map(|it| format!("--dates {}", it.word()))).join(" or ");
            Err(Error::Line(line, format!("{text} can be read as more than one date; give {options}")))
        }
    }
}

/// From `13-Feb-26` to `14-Feb-26`. With the year first, the next row would be a year later to the day.
fn is_next_day(before: Option<[i16; 3]>, [first, month, last]: [i16; 3], form: Form) -> bool {
    form.mark.is_none() && before.is_some_and(|it| it[0] != first && it[1..] == [month, last])
}
