//! Carries out a rebase or a fill. What they mean is decided by [`Rebased`] and [`Filling`], for this log and the one in memory alike.

use std::io;

use tiertrack_query::{Base, Batch, Filling, Gap, Rebased};

use crate::checkpoint::Checkpoint;
use crate::names::{Left, SegmentId};
use crate::recent::Recent;
use crate::segment::{self, Head, Segment};
use crate::switch::{self, Switch};
use crate::{DiskLog, Fault, branches, folder, recovery, sealed};

/// The folder as a switch leaves it.
struct Switched {
    line: Vec<SegmentId>,
    branches: Vec<u64>,
}

impl DiskLog {
    pub(crate) fn switch_line(&mut self, plan: &Rebased, base: Option<&Base>, batches: &[Batch]) -> io::Result<()> {
        let disk = self.synced.disk.clone();
        let Switched { line, branches } = self.making_room(|log| {
            let mut switch = Switch::default();
            let switched = log.stage(&mut switch, plan, base.and_then(|base| base.totals.as_deref()), batches);
            switched.and_then(|it| switch.commit(&*disk).map(|()| it)).inspect_err(|_| drop(switch::finish(&*disk)))
        })?;
        let Rebased { kept, start, end, .. } = plan;
        let jump = (start.tip.mark != kept.tip.mark).then(|| Gap::up_to(kept.time, &start.tip));
        self.synced.gaps = self.synced.gaps.iter().copied().filter(|gap| gap.to <= kept.time).chain(jump).collect();
        self.next_number = line.last().map_or(0, |last| last.number + 1);
        self.synced.set_line(line);
        (self.active, self.branches, self.sealed, self.is_switching) = (None, branches, None, true);
        self.synced.end = end.into();
        (self.recent, self.unsaved_totals) = (Recent::starting_after(self.synced.end.last_time), None);
        self.forget_searches();
        // The switch has been made, so it must not pass for a failure. Nothing is read or written until it is finished.
        if let Err(error) = self.finish_switch() {
            tracing::warn!(%error, "will finish a rebase later");
        }
        Ok(())
    }

    pub(crate) fn finish_switch(&mut self) -> io::Result<()> {
        if self.is_switching {
            self.making_room(|log| switch::finish(&*log.synced.disk))?;
            self.resume()?;
            self.is_switching = false;
            self.survey()?;
        }
        Ok(())
    }

    fn stage(
        &self,
        switch: &mut Switch,
        plan: &Rebased,
        totals: Option<&[u8]>,
        batches: &[Batch],
    ) -> io::Result<Switched> {
        // Segment 0 is taken to start the log.
        let (reader, disk, kept, number) = (&self.synced, &*self.synced.disk, &plan.kept, self.next_number.max(1));
        let (mut line, mut branches) = (Vec::from_iter(reader.ids()), self.branches.clone());
        if plan.leaves_gap {
            branches.extend(branches::offer_again(disk, switch)?);
        }
        let mut ids = branches::next_id(disk)?..;
        let mut new_branch = || branches::name(*branches.push_mut(ids.next().expect("there are more")));

        let last_kept = reader.last_segment_where(|start| start.mark.count < kept.tip.mark.count)?;
        let parting = last_kept.filter(|_| reader.gaps.iter().all(|gap| gap.end != kept.tip.mark));
        let leaving = line.split_off(parting.unwrap_or(last_kept.map_or(0, |place| place + 1)));
        for (place, &id) in (line.len()..).zip(&leaving) {
            // Damage must be repaired, or become a gap, while the line still says what it took.
            let mut segment = reader.read(place)?;
            if recovery::check(disk, id)?.is_none() {
                return Err(segment.damage(Fault::Checksum));
            }
            [id.copy(), id.mirror()].into_iter().for_each(|name| switch.remove(name));
            if Some(place) != parting {
                switch.rename(id.name(), new_branch());
                continue;
            }
            let mut staying = segment.records()?;
            let left = staying.split_off(staying.partition_point(|batch| batch.logged_at <= kept.time));
            if !left.is_empty() {
                switch.write(disk, new_branch(), &packed(0, kept.into(), &left)?)?;
            }
            let start = segment.head.checkpoint;
            let piece = *line.push_mut(SegmentId::piece(number, start.tip.mark.count, kept.tip.mark.count));
            staying.push(Batch::of_readings(kept.time, 0, Vec::new()));
            switch.write(disk, piece.name(), &packed(number, start, &staying)?)?;
            if piece != id {
                switch.remove(id.name());
            }
        }
        let first = leaving.iter().find(|id| !id.is_piece()).map_or(number - 1, |id| id.number);
        switch.write(disk, Left { numbers: first..=number - 1, kept: kept.tip.mark.count }.marker(), &[])?;

        let chunks = self.in_segments(&plan.start, batches);
        let last = number + chunks.len() as u64 - 1;
        for (number, (start, batches)) in (number..).zip(chunks) {
            let file = if number < last { packed(number, start, batches)? } else { plain(number, start, batches)? };
            switch.write(disk, line.push_mut(SegmentId::numbered(number)).name(), &file)?;
        }
        // Recovery takes the checkpoint in the totals to be on the line.
        match totals {
            Some(totals) => {
                switch.write(disk, folder::TOTALS.into(), &folder::encode_totals(&(&plan.start).into(), totals)?)?
            }
            None if folder::read_totals(disk)?.is_some_and(|(saved, _)| saved.last_time <= Some(kept.time)) => {}
            None => switch.remove(folder::TOTALS.into()),
        }
        sealed::names(disk)?.into_iter().for_each(|name| switch.remove(name));
        branches.sort_unstable();
        Ok(Switched { line, branches })
    }

    /// The last piece is written first, so that the gap has only shrunk wherever this stops.
    pub(crate) fn fill_gap(&mut self, Filling { gap, start, batches }: Filling) -> io::Result<()> {
        let place = self.synced.segment_after(gap)?;
        let number = self.synced.id(place).number;
        for (start, batches) in self.in_segments(&start, batches).into_iter().rev() {
            let from = start.tip.mark;
            let id = SegmentId::piece(number, from.count, batches.iter().fold(from, |mark, it| mark.after(it)).count);
            let file = packed(number, start, batches)?;
            self.making_room(|log| folder::add(&*log.synced.disk, &id.name(), &file))?;
            let mut line = Vec::from_iter(self.synced.ids());
            line.insert(place, id);
            self.set_line(line);
            self.synced.disk.sync()?;
        }
        Ok(())
    }

    /// Cuts batches that are known to follow `start` into at least one segment's worth, each with its checkpoint.
    fn in_segments<'a>(&self, start: &Base, batches: &'a [Batch]) -> Vec<(Checkpoint, &'a [Batch])> {
        let (mut at, mut bytes) = (Checkpoint::from(start), 0);
        let mut starts = vec![(at.clone(), 0)];
        for (place, batch) in batches.iter().enumerate() {
            if bytes >= self.room_in_segment(&at, batch.logged_at) {
                starts.push((at.clone(), place));
                bytes = 0;
            }
            at.apply(batch, |_| ()).expect("the plan has applied these already");
            bytes += segment::to_plain(batch).len();
        }
        let ends = Vec::from_iter(starts[1..].iter().map(|it| it.1).chain([batches.len()]));
        starts.into_iter().zip(ends).map(|((start, from), to)| (start, &batches[from..to])).collect()
    }
}

fn plain(number: u64, start: Checkpoint, batches: &[Batch]) -> io::Result<Vec<u8>> {
    let boot = batches.last().map_or(start.tip.mark.boot, |batch| batch.boot);
    segment::encode(&Head::new(number, boot, start), batches)
}

pub(crate) fn packed(number: u64, start: Checkpoint, batches: &[Batch]) -> io::Result<Vec<u8>> {
    Segment::decode("a new segment", plain(number, start, batches)?)?.pack()
}
