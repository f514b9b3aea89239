//! An index as it was at one moment.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::error::Result;
use super::layer::{Found, Layer};
use super::rows::{Direction, Rows};

/// Every table as some load left it. Reading it waits for no writer, and later loads and merges do not change it.
#[derive(Clone)]
pub struct View {
    pub(super) note: Arc<[u8]>,
    /// For each table, its layers from the oldest.
    pub(super) tables: Vec<Vec<Arc<Layer>>>,
}

impl View {
    /// What the owner said with that load.
    pub fn note(&self) -> &[u8] {
        &self.note
    }

    /// The names of a table's files.
    pub fn files_of(&self, table: u8) -> Vec<String> {
        self.tables[usize::from(table)].iter().map(|layer| layer.name()).collect()
    }

    /// A row's value.
    pub fn get(&self, table: u8, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut newest_first = self.tables[usize::from(table)].iter().rev();
        Ok(newest_first.find_map(|layer| layer.get(key).transpose()).transpose()?.flatten())
    }

    /// What follows `prefix` in each key that starts with it, for a table that never has a row removed. It costs as little as
    /// [`Self::get`] does.
    pub fn endings(&self, table: u8, prefix: &[u8]) -> Result<Vec<Vec<u8>>> {
        let mut found = Vec::new();
        self.tables[usize::from(table)].iter().try_for_each(|layer| layer.endings(prefix, &mut found))?;
        Ok(found)
    }

    /// The keys and values in a range, ascending, if it has only a few. That costs little more than [`Self::get`], and a third of a scan.
    pub fn few(
        &self,
        table: u8,
        keys: RangeInclusive<&[u8]>,
    ) -> Result<Option<impl DoubleEndedIterator<Item = (Vec<u8>, Vec<u8>)> + use<>>> {
        const MOST: usize = 3;
        let mut found = Found::new();
        for layer in self.tables[usize::from(table)].iter().rev() {
            if !layer.few(&keys, MOST, &mut found)? {
                return Ok(None);
            }
        }
        Ok(Some(found.into_iter().filter_map(|(key, value)| Some((key, value?)))))
    }

    /// The keys and values in a range. It ends after an error.
    pub fn scan<'a>(
        &self,
        table: u8,
        keys: RangeInclusive<&'a [u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<'a> {
        let mut rest = Some(Rows::starting(&self.tables[usize::from(table)], &keys, direction));
        let mut next = move || {
            let Some(mut rows) = rest.take().transpose()? else { return Ok(None) };
            while let Some((key, value)) = rows.next()?.filter(|(key, _)| keys.contains(key)) {
                if let Some(value) = value {
                    let row = (key.to_vec(), value.to_vec());
                    rest = Some(Ok(rows));
                    return Ok(Some(row));
                }
            }
            Ok(None)
        };
        std::iter::from_fn(move || next().transpose())
    }
}
