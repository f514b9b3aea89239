//! A slab that grows a page at a time, and so never moves what it holds.
//!
//! One large slab doubles by copying. For a million payments that is 200 MB of fresh memory, and on a virtual machine
//! most of a second in which nothing is reported.

use std::ops::{Index, IndexMut};

use slab::Slab;

const PAGE: u32 = 1024;

/// Values under small keys, which are reused.
#[derive(Debug)]
pub(super) struct Pages<T> {
    pages: Vec<Slab<T>>,
    /// Every page that is not full, once.
    with_room: Vec<u32>,
}

impl<T> Pages<T> {
    pub(super) fn insert(&mut self, value: T) -> u32 {
        let number = self.with_room.pop().unwrap_or_else(|| {
            self.pages.push(Slab::with_capacity(PAGE as usize));
            self.pages.len() as u32 - 1
        });
        let page = &mut self.pages[number as usize];
        let slot = page.insert(value) as u32;
        if page.len() < PAGE as usize {
            self.with_room.push(number);
        }
        number * PAGE + slot
    }

    pub(super) fn remove(&mut self, key: u32) -> T {
        let page = &mut self.pages[(key / PAGE) as usize];
        if page.len() == PAGE as usize {
            self.with_room.push(key / PAGE);
        }
        page.remove((key % PAGE) as usize)
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), with_room: Vec::new() }
    }
}

impl<T> Index<u32> for Pages<T> {
    type Output = T;

    fn index(&self, key: u32) -> &T {
        &self.pages[(key / PAGE) as usize][(key % PAGE) as usize]
    }
}

impl<T> IndexMut<u32> for Pages<T> {
    fn index_mut(&mut self, key: u32) -> &mut T {
        &mut self.pages[(key / PAGE) as usize][(key % PAGE) as usize]
    }
}
