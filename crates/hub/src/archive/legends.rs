//! What a piece says beside its records. The depot's legend has it, unless a break or very many changes have taken that. The records themselves must then tell.

use tiertrack_protocol::archival::Legend;
use tiertrack_protocol::fetch::Fetched;
use tiertrack_query::{Base, Batch, Facts, Mark, Record, Stretch, Time, Version};
use tiertrack_records::fetch::{End, by_boot};
use tiertrack_records::proof::part_at_time;
use tiertrack_series::{Fleets, MOST_STRETCHES, Piece, Ranges, readings_in};

pub(super) fn is_sound(Legend { fleets: Fleets(fleets), destroyed, .. }: &Legend) -> bool {
    fleets.len().max(destroyed.len()) <= MOST_STRETCHES / 2 && fleets.is_sorted_by_key(|it| it.0)
}

/// The facts that a legend needs, at the end of what was fetched for a rebuild. `None` if a hole hides them.
pub(super) fn facts_in(Fetched { totals, stretches, holes, .. }: &Fetched) -> Option<Facts> {
    let mut facts = match totals {
        Some(totals) => Base::from_bytes(&totals.bytes).map(|base| Facts::clone(&base.tip.facts)),
        None => holes.is_empty().then(Facts::default),
    };
    for batch in stretches.iter().flat_map(|stretch| &stretch.batches) {
        for record in &batch.others {
            match record {
                Record::Break { .. } => facts = Some(Facts::default()),
                // These may be many, and no legend has them.
                Record::Late { .. } | Record::Pending { .. } | Record::Resolved(_) | Record::Periods(_) => {}
                _ => facts.iter_mut().for_each(|facts| facts.apply(batch.logged_at, record)),
            }
        }
    }
    facts
}

/// The legend speaks for the log times after `legend_after`. `before` was in force as the piece begins, if that is known. A piece whose
/// first readings' fleet cannot be known has none, so it is cut short where they end.
pub(super) fn with_fleets(mut piece: Piece, legend: &Legend, legend_after: Time, before: Option<Version>) -> Piece {
    let heard = others(&piece).filter_map(|(time, record)| match record {
        Record::Heard(heard) if time <= legend_after => Some((time, heard.fleet)),
        _ => None,
    });
    let start = before.filter(|_| piece.after < legend_after).map(|fleet| (piece.after, fleet));
    let mut fleets = Fleets(start.into_iter().chain(heard).take(MOST_STRETCHES / 2).collect());
    let known_from = fleets.0.first().map_or(legend_after.saturating_add(1), |it| it.0);
    if piece.batches.iter().any(|batch| batch.logged_at < known_from && readings_in(batch).next().is_some()) {
        piece.to = piece.to.min(known_from - 1);
        let start = End { mark: piece.marks.unwrap_or_default().0, time: piece.after };
        piece.batches = batches_to(by_boot(start, piece.batches), piece.to);
        piece.marks = piece.marks.map(|(parent, _)| (parent, piece.batches.iter().fold(parent, Mark::after)));
        return piece;
    }
    // The next piece goes on from this one's last fleet, so it must not have that of a later time.
    if piece.to <= legend_after {
        return Piece { fleets, ..piece };
    }
    if fleets.0.is_empty() {
        return Piece { fleets: legend.fleets.between(piece.after, piece.to), ..piece };
    }
    fleets.extend(legend_after, &legend.fleets.between(legend_after, Time::MAX));
    Piece { fleets: fleets.between(piece.after, piece.to), ..piece }
}

/// Those that were logged by a time, with their proof. That is on the last batch that it speaks for, which may be a later one.
pub(super) fn batches_to(mut stretches: Vec<Stretch>, to: Time) -> Vec<Batch> {
    stretches.iter_mut().for_each(|stretch| part_at_time(stretch, to));
    stretches.into_iter().flat_map(|it| it.batches).take_while(|it| it.logged_at <= to).collect()
}

pub(super) fn destroyed_in(piece: &Piece, legend: &Legend) -> Ranges {
    let recorded = others(piece).filter_map(|(_, record)| match *record {
        Record::Lost { from, to } => Some((from - 1, to)),
        Record::Reset { at, noticed_at } => Some((at, noticed_at)),
        _ => None,
    });
    legend.destroyed.union(&recorded.take(MOST_STRETCHES / 4).collect()).within(&Ranges::of(piece.after, piece.to))
}

fn others(piece: &Piece) -> impl Iterator<Item = (Time, &Record)> {
    piece.batches.iter().flat_map(|batch| batch.others.iter().map(|record| (batch.logged_at, record)))
}

#[test]
fn a_piece_that_is_cut_where_its_fleet_becomes_known_keeps_its_proof() {
    use tiertrack_records::proof::{Chain, runs};
    let batch = |time| Batch::of_readings(time, 1, vec![tiertrack_query::Reading { sensor: 0, time, value: 4 }]);
    let mut whole =
        Stretch { parent: Mark { count: 7, boot: 1 }, after: 0, batches: [10, 20, 30, 40].map(batch).into() };
    Chain::default().prove(&mut whole, 1, |_| Default::default());
    let (marks, batches) = (Some((whole.parent, whole.end())), whole.batches.clone());
    let legend = Legend { fleets: Fleets(vec![(26, 3)]), forgotten_to: -1, destroyed: Ranges::default(), keys: None };
    let piece = with_fleets(Piece { after: 0, to: 40, marks, batches, ..Piece::default() }, &legend, 25, None);
    assert_eq!((piece.to, piece.batches.len()), (25, 2));
    let signed = |stretch: &Stretch| Vec::from_iter(runs(stretch).map(|run| run.signed_hash()));
    assert_eq!(signed(&Stretch { batches: piece.batches, ..whole.clone() }), signed(&whole));
}
