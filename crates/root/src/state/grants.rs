//! What one cohort has been granted of each cell's allowance. [`super::allowance`] decides the amounts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, Serializer};
use tiertrack_protocol::rebalance::Motion;
use tiertrack_query::{Allowance, Cell, Shared, work};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    /// Where the grant is heading.
    pub target: Allowance,
    pub grant: Allowance,
    pub reserve: Allowance,
    /// The number of the grant that last changed it.
    pub changed: u64,
    pub motion: Motion,
    /// The number of the last period that was measured.
    pub period: u32,
    /// Its target is low because it was measured not to need more.
    pub is_donor: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grants {
    accounts: Shared<Accounts>,
    /// The number of the latest grant, and of the latest that the hub has confirmed.
    granted: u64,
    honoured: u64,
}

/// In order of cell, which takes half the memory of a tree. It is stored as a map.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "BTreeMap<Cell, Account>")]
struct Accounts {
    cells: Vec<Cell>,
    accounts: Vec<Account>,
    /// At least those whose reserve is not their grant.
    unconfirmed: BTreeSet<Cell>,
}

impl From<BTreeMap<Cell, Account>> for Accounts {
    fn from(all: BTreeMap<Cell, Account>) -> Accounts {
        let unconfirmed = all.iter().filter(|(_, it)| it.reserve != it.grant).map(|(&cell, _)| cell).collect();
        let (cells, accounts) = all.into_iter().unzip();
        Accounts { cells, accounts, unconfirmed }
    }
}

impl Serialize for Accounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.cells.iter().zip(&self.accounts))
    }
}

impl Grants {
    /// The number of the latest grant.
    pub fn latest(&self) -> u64 {
        self.granted
    }

    pub fn amounts(&self) -> impl Iterator<Item = (Cell, Allowance)> {
        self.iter().map(|(cell, account)| (cell, account.grant))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Cell, &Account)> {
        self.accounts.cells.iter().copied().zip(&self.accounts.accounts)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.accounts.cells.is_empty()
    }

    /// Begins the next grant, and returns its number.
    pub(super) fn issue(&mut self) -> u64 {
        self.granted += 1;
        self.granted
    }

    fn find(&self, cell: Cell) -> Result<usize, usize> {
        work::count(1);
        self.accounts.cells.binary_search(&cell)
    }

    /// See [`super::read_ahead`].
    pub(super) fn read_ahead(&self, cells: &[Cell]) {
        for at in tiertrack_protocol::intervals::search_together(&self.accounts.cells, cells, |own, cell| own <= cell) {
            std::hint::black_box(self.accounts.accounts.get(at).map(|it| (it.grant, it.motion)));
        }
    }

    pub(super) fn get(&self, cell: Cell) -> Option<Account> {
        self.find(cell).ok().map(|at| self.accounts.accounts[at])
    }

    pub(super) fn set(&mut self, cell: Cell, account: Account) {
        let (place, Accounts { cells, accounts, unconfirmed }) = (self.find(cell), &mut *self.accounts);
        match place {
            Ok(at) => accounts[at] = account,
            Err(at) => {
                // Doubling would leave a quarter of the largest part of the state unused.
                accounts.reserve_exact(if accounts.len() == accounts.capacity() { 1 + accounts.len() / 8 } else { 0 });
                cells.insert(at, cell);
                accounts.insert(at, account);
            }
        }
        unconfirmed.extend((account.reserve != account.grant).then_some(cell));
    }

    /// A cell's value has left its interval, by so much.
    pub(super) fn note_jump(&mut self, cell: Cell, jump: f32) {
        if let Ok(at) = self.find(cell) {
            let account = &mut self.accounts.accounts[at];
            account.motion.note(jump, account.grant);
        }
    }

    /// A report says that its cohort is within grant `number`.
    pub(super) fn honour(&mut self, number: u64) {
        if !(self.honoured + 1..=self.granted).contains(&number) {
            return;
        }
        self.honoured = number;
        for cell in std::mem::take(&mut self.accounts.unconfirmed) {
            let Some(old) = self.get(cell) else { continue };
            self.set(cell, Account { reserve: if old.changed <= number { old.grant } else { old.reserve }, ..old });
        }
    }

    /// Closes the accounts of these cells, which are in order, and returns them.
    pub(super) fn close(&mut self, cells: &[Cell]) -> Vec<(Cell, Account)> {
        let places = Vec::from_iter(cells.iter().filter_map(|&cell| self.find(cell).ok()));
        let closed = places.iter().map(|&at| (self.accounts.cells[at], self.accounts.accounts[at])).collect();
        if !places.is_empty() {
            tiertrack_protocol::intervals::remove_all(&mut self.accounts.cells, places.iter().copied());
            tiertrack_protocol::intervals::remove_all(&mut self.accounts.accounts, places.iter().copied());
        }
        closed
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Cell) -> bool) {
        self.close(&Vec::from_iter(self.accounts.cells.iter().copied().filter(|&cell| !keep(cell))));
    }
}
