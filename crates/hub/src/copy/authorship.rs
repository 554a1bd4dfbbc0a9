//! A hub keeps only what a depot has signed. A forgery would take the place of true records, and be served instead of them.

use tiertrack_protocol::Conn;
use tiertrack_protocol::authorship::Authorship;
use tiertrack_protocol::validate::{Fault, check_extract};
use tiertrack_query::{Extract, Time};

use crate::Hub;

impl Hub {
    /// Until it has heard from the roots it refuses nothing. A depot checks what it fetches for itself.
    pub(crate) fn authorship(&self, depot: &str) -> Authorship {
        let unsigned_to = self.copy.unsigned_to.as_ref().map_or(Time::MAX, |it| it.at(depot));
        Authorship { notary: self.notary.clone(), depot: depot.to_owned(), unsigned_to }
    }

    /// For those from the depot at this link.
    pub(crate) fn check_records(&self, conn: Conn, records: &Extract) -> Result<(), Fault> {
        check_extract(records)?;
        let is_signed = self.authorship(self.links[&conn].name()).has_made(&records.stretches);
        is_signed.then_some(()).ok_or("it has not signed its records")
    }
}
