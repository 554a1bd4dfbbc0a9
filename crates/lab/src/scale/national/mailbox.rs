//! Messages between threads, each delivered at a time that its sender chose.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};

pub struct Sender<T>(UnboundedSender<(Option<Instant>, T)>);

pub struct Mailbox<T> {
    inbox: UnboundedReceiver<(Option<Instant>, T)>,
    /// By time, and then in the order that they were sent.
    waiting: BTreeMap<(Option<Instant>, u64), T>,
    count: u64,
}

pub fn mailbox<T>() -> (Sender<T>, Mailbox<T>) {
    let (sender, inbox) = unbounded_channel();
    (Sender(sender), Mailbox { inbox, waiting: BTreeMap::new(), count: 0 })
}

// A thread that has panicked takes no messages, which shows as depots that fall behind.
impl<T> Sender<T> {
    pub fn send_at(&self, due: Instant, message: T) {
        self.0.send((Some(due), message)).ok();
    }

    pub fn send(&self, message: T) {
        self.send_at(Instant::now(), message);
    }

    /// Ahead of any backlog.
    pub fn interrupt(&self, message: T) {
        self.0.send((None, message)).ok();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Sender(self.0.clone())
    }
}

impl<T> Mailbox<T> {
    /// The next message that is due, and how late it is. Safe to cancel. Its owner must keep a sender.
    pub async fn next(&mut self) -> (T, Duration) {
        loop {
            while let Ok(message) = self.inbox.try_recv() {
                self.keep(message);
            }
            let (now, first) = (Instant::now(), self.waiting.first_entry());
            let due = first.as_ref().map_or(now + Duration::from_secs(60), |first| first.key().0.unwrap_or(now));
            if let Some(first) = first.filter(|_| due <= now) {
                return (first.remove(), now - due);
            }
            if let Ok(message) = timeout_at(due, self.inbox.recv()).await {
                self.keep(message.expect("its owner keeps a sender"));
            }
        }
    }

    /// The same without waiting, of those that had been sent by the last call of [`Mailbox::next`].
    pub fn next_due_if(&mut self, is_wanted: impl Fn(&T) -> bool) -> Option<(T, Duration)> {
        let first = self.waiting.first_entry().filter(|first| is_wanted(first.get()))?;
        let late = Instant::now().checked_duration_since(first.key().0?)?;
        Some((first.remove(), late))
    }

    fn keep(&mut self, (due, message): (Option<Instant>, T)) {
        self.count += 1;
        self.waiting.insert((due, self.count), message);
    }
}
