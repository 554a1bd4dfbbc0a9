//! The store as a hub sees it: requests that are answered later, so that no disk holds up its loop.

use tiertrack_query::{Mark, Time};
use tiertrack_records::fetch::{Answer, Ask};

use crate::{Health, Holding, Origins, Query, Store, Trace, Write};

pub type RequestId = u64;

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    Write(Write),
    Read(Query),
    Tips,
    /// What this watched hub has passed on.
    Holdings(String),
    Fetch {
        depot: String,
        origins: Origins,
        ask: Ask,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// The write is durable.
    Written,
    Read(Trace),
    /// As from [`Store::tips`].
    Tips(Vec<(String, Mark, Time)>),
    Holdings(Vec<Holding>),
    Fetched(Answer),
    Failed,
}

impl Store {
    /// The replies and the health of a store that could not be opened.
    pub fn fail(requests: Vec<(RequestId, Request)>, error: &std::io::Error) -> (Vec<(RequestId, Reply)>, Health) {
        let replies = requests.into_iter().map(|(id, _)| (id, Reply::Failed)).collect();
        (replies, Health { failure: Some(error.to_string()), ..Health::default() })
    }

    /// All the writes share one sync, and come before the reads. A query is answered only with what is durable.
    pub fn serve(&mut self, requests: Vec<(RequestId, Request)>) -> Vec<(RequestId, Reply)> {
        let (mut ids, mut writes, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        for (id, request) in requests {
            match request {
                Request::Write(write) => {
                    ids.push(id);
                    writes.push(write);
                }
                read => reads.push((id, read)),
            }
        }
        let written =
            self.write(writes).into_iter().map(|is_kept| if is_kept { Reply::Written } else { Reply::Failed });
        let mut replies = Vec::from_iter(ids.into_iter().zip(written));
        for (id, read) in reads {
            let reply = match read {
                Request::Tips => Reply::Tips(self.tips()),
                Request::Holdings(origin) => Reply::Holdings(self.holdings(Some(&origin))),
                Request::Read(query) if self.is_proven() => {
                    self.read_if_able(&query).map_or(Reply::Failed, Reply::Read)
                }
                Request::Fetch { depot, origins, ask } => Reply::Fetched(self.fetch(&depot, &origins, ask)),
                Request::Read(_) | Request::Write(_) => Reply::Failed,
            };
            replies.push((id, reply));
        }
        replies
    }
}
