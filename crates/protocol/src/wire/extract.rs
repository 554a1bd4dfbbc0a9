//! A depot's records on their way to its hub, or back. Each extract nearly always carries on where the last one ended.

use tiertrack_query::{Extract, Mark, Stretch, Time};
use tiertrack_records::BatchCoder;
use tiertrack_records::fetch::Traced;

use super::coder::{Coder, Field};
use super::mixer::context;

#[derive(Default)]
pub(super) struct Extracts {
    batches: BatchCoder,
    /// How far the last one was whole, and the mark and log time of the last record.
    to: Time,
    end: (Mark, Time),
    /// How many batches the last stretch had.
    length: usize,
}

impl Extracts {
    /// A report's ends at its `cursor`.
    pub fn code(&mut self, coder: &mut Coder, cursor: Option<Time>, extract: &mut Extract) {
        let Extract { after, to, stretches } = extract;
        let on = |part: u8| context!(Field::Records, cursor.is_some(), part);
        coder.int(Field::Records, &[on(0)], self.to.into(), after);
        coder.int(Field::Records, &[on(1)], cursor.unwrap_or(*after).into(), to);
        self.to = *to;
        self.stretches(coder, cursor.is_some(), stretches);
    }

    /// These begin at their own start, and not where the last ended.
    pub fn code_traced(&mut self, coder: &mut Coder, Traced { back_to, stretches }: &mut Traced) {
        coder.plain(back_to);
        self.end = (back_to.mark, back_to.time);
        self.stretches(coder, false, stretches);
    }

    fn stretches(&mut self, coder: &mut Coder, is_report: bool, stretches: &mut Vec<Stretch>) {
        let on = |part: u8| context!(Field::Records, is_report, part);
        coder.list(on(2), stretches, |coder, Stretch { parent, after, batches }| {
            let mut start = (*parent, *after);
            coder.usually(on(3), &self.end, &mut start);
            ((*parent, *after), self.end) = (start, start);
            coder.list(context!(on(4), self.length), batches, |coder, batch| {
                coder.batch(&mut self.batches, batch);
                self.end = (self.end.0.after(batch), batch.logged_at);
            });
            self.length = batches.len();
        });
    }
}
