//! Who is reading the archive: an operator at a terminal, or the holder of a token through [the reader](crate::cli::reader).

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiertrack_archive::{Archive, Location, Subject};
use tiertrack_protocol::Selector;

use crate::client::Client;

pub struct Asker {
    pub location: Location,
    /// It checks signatures, if their authority is known.
    pub archive: Archive,
    /// With the asker's own token.
    pub root: Option<Client>,
    pub manner: Manner,
}

pub enum Manner {
    /// Whoever has the archive's keys sees all of it. Remarks go to standard error.
    AtTerminal,
    /// Only readings that count under these labels may be shown.
    ByToken { only: Selector, remarks: Mutex<Remarks> },
}

/// What must be said beside a result.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Remarks {
    /// Each names readings of the period that the result does not have, or may not.
    pub lacks: Vec<String>,
    pub notes: Vec<String>,
}

/// A failure that lies with the question, or that time will mend.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Mistaken(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    NotYet(String),
}

impl Refusal {
    pub fn unknown_labels() -> Refusal {
        let why = "the archive lacks a change of fleet that some of those readings are under, so it cannot yet tell whose they are";
        Refusal::NotYet(why.into())
    }
}

impl Asker {
    pub fn only(&self) -> &Selector {
        static ALL: Selector = Selector(std::collections::BTreeMap::new());
        match &self.manner {
            Manner::AtTerminal => &ALL,
            Manner::ByToken { only, .. } => only,
        }
    }

    pub fn is_at_terminal(&self) -> bool {
        matches!(self.manner, Manner::AtTerminal)
    }

    pub fn may_see(&self, subject: &Subject) -> bool {
        self.only().admits(&subject.depot, &subject.sensor, subject.labels.iter().map(|it| (&**it.0, &**it.1)))
    }

    /// Those so far, unless they have been printed.
    pub fn remarks(&self) -> Remarks {
        match &self.manner {
            Manner::AtTerminal => Remarks::default(),
            Manner::ByToken { remarks, .. } => remarks.lock().clone(),
        }
    }

    pub fn lack(&self, remark: impl Into<String>) {
        self.remark(remark.into(), |it| &mut it.lacks);
    }

    pub fn note(&self, remark: impl Into<String>) {
        self.remark(remark.into(), |it| &mut it.notes);
    }

    fn remark(&self, remark: String, kind: fn(&mut Remarks) -> &mut Vec<String>) {
        match &self.manner {
            Manner::AtTerminal => eprintln!("{remark}"),
            Manner::ByToken { remarks, .. } => kind(&mut remarks.lock()).push(remark),
        }
    }
}
