//! Several layers read as one: for each key, the row of the newest layer that has it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::error::Result;
use super::layer::{Cursor, Layer, value_of};

/// Which end of a range a scan starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The lowest key.
    Ascending,
    /// The highest.
    Descending,
}

/// A key, and its value or `None` if the row has been removed.
type Row<'a> = (&'a [u8], Option<&'a [u8]>);

pub(super) struct Rows {
    /// Newest first, and each on a row.
    cursors: Vec<Cursor>,
    direction: Direction,
    /// The key that was last given.
    last: Option<Vec<u8>>,
}

impl Rows {
    /// Every row of these layers, of which the oldest is first.
    pub fn all(layers: &[Arc<Layer>]) -> Result<Self> {
        let mut cursors = Vec::new();
        for layer in layers.iter().rev() {
            let mut cursor = layer.stream()?;
            cursors.extend(cursor.move_on_first()?.is_some().then_some(cursor));
        }
        Ok(Self { cursors, direction: Direction::Ascending, last: None })
    }

    /// From one end of `keys`. The caller stops at the other.
    pub fn starting(
        layers: &[Arc<Layer>],
        keys: &RangeInclusive<&[u8]>,
        direction: Direction,
    ) -> Result<Self> {
        let mut cursors = Vec::new();
        for layer in layers.iter().rev().filter(|layer| layer.may_have(keys)) {
            let mut cursor = layer.cursor()?;
            let row = match direction {
                Direction::Ascending => cursor.move_on_key_greater_than_or_equal_to(keys.start())?,
                Direction::Descending => cursor.move_on_key_lower_than_or_equal_to(keys.end())?,
            };
            cursors.extend(row.is_some_and(|(key, _)| keys.contains(&key)).then_some(cursor));
        }
        Ok(Self { cursors, direction, last: None })
    }

    /// There are a handful of layers, so it looks at them all.
    pub fn next(&mut self) -> Result<Option<Row<'_>>> {
        self.pass_last()?;
        let rows = self.cursors.iter().filter_map(Cursor::current);
        let first = rows.min_by(|(one, _), (other, _)| match self.direction {
            Direction::Ascending => one.cmp(other),
            Direction::Descending => other.cmp(one),
        });
        Ok(first.map(|(key, stored)| {
            key.clone_into(self.last.get_or_insert_default());
            (key, value_of(stored))
        }))
    }

    fn pass_last(&mut self) -> Result<()> {
        for at in (0..self.cursors.len()).rev() {
            let cursor = &mut self.cursors[at];
            if cursor.current().map(|(key, _)| key) == self.last.as_deref() {
                let row = match self.direction {
                    Direction::Ascending => cursor.move_on_next()?,
                    Direction::Descending => cursor.move_on_prev()?,
                };
                if row.is_none() {
                    self.cursors.remove(at);
                }
            }
        }
        Ok(())
    }
}
