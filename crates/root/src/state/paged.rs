//! A list that is cheap to copy, since a copy shares each page until one of them changes it.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tiertrack_query::work;

const PAGE: usize = 64;

/// It is stored as a plain list.
#[derive(Clone, Debug)]
pub(crate) struct Paged<T> {
    /// All but the last are full.
    pages: Vec<Arc<[T]>>,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Paged { pages: Vec::new() }
    }
}

impl<T> Paged<T> {
    pub fn len(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE + last.len())
    }

    pub fn get(&self, at: usize) -> Option<&T> {
        work::count(1);
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        (0..self.len()).map(|at| &self[at])
    }
}

impl<T: Clone> Paged<T> {
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        work::count(self.len());
        self.pages.iter_mut().flat_map(Arc::make_mut)
    }

    pub fn extend(&mut self, more: impl IntoIterator<Item = T>) {
        let last = self.pages.pop_if(|last| last.len() < PAGE).map_or(Vec::new(), |last| last.to_vec());
        let mut items = last.into_iter().chain(more).peekable();
        while items.peek().is_some() {
            self.pages.push(items.by_ref().take(PAGE).collect());
        }
    }
}

impl<T> Index<usize> for Paged<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        self.get(at).expect("the list is that long")
    }
}

impl<T: Clone> IndexMut<usize> for Paged<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        work::count(1);
        &mut Arc::make_mut(&mut self.pages[at / PAGE])[at % PAGE]
    }
}

impl<T: Serialize> Serialize for Paged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        self.pages.iter().flat_map(|page| page.iter()).try_for_each(|item| list.serialize_element(item))?;
        list.end()
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for Paged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut paged = Paged::default();
        paged.extend(Vec::deserialize(deserializer)?);
        Ok(paged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_stored_as_a_list_and_a_copy_keeps_what_it_had() {
        let (mut paged, mut plain) = (Paged::default(), Vec::new());
        for more in [0, 1, 63, 1, 200] {
            paged.extend(0..more);
            plain.extend(0..more);
            assert_eq!(postcard::to_stdvec(&paged), postcard::to_stdvec(&plain));
        }
        let copy = paged.clone();
        paged[70] = -1;
        assert!(copy.iter().eq(&plain) && paged[70] == -1 && paged.get(plain.len()).is_none());
    }
}
