//! The index of records: validator and sequence number → address. A row has many, since 150 idle logs gain 120 million a day.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Sequence, ValidatorIndex};

use super::Direction;
use super::table::{Layered, Table};
use crate::address::Address;
use crate::error::Result;

const ROW_RECORDS: u64 = 64;

/// Validator, sequence number / [`ROW_RECORDS`] → those records.
pub(super) struct Logs(Table<2, Row>);

/// An address for each number from the row's first on. No record has the address 0, which stands for one that was skipped.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<i64>", into = "Vec<i64>")]
struct Row(Vec<u64>);

impl From<Row> for Vec<i64> {
    fn from(Row(addresses): Row) -> Self {
        let mut last = 0;
        addresses
            .into_iter()
            .map(|it| it.wrapping_sub(std::mem::replace(&mut last, it)).cast_signed())
            .collect()
    }
}

impl From<Vec<i64>> for Row {
    fn from(steps: Vec<i64>) -> Self {
        let add = |last: &mut u64, step| {
            *last = last.wrapping_add_signed(step);
            Some(*last)
        };
        Self(steps.into_iter().scan(0, add).collect())
    }
}

fn records(
    ([validator, row], Row(addresses)): ([u64; 2], Row),
) -> impl Iterator<Item = (ValidatorIndex, Sequence, Address)> {
    let first = row.saturating_mul(ROW_RECORDS);
    let held = (first..=u64::MAX).zip(addresses).filter(|&(_, address)| address != 0);
    held.map(move |(sequence, address)| {
        (ValidatorIndex(validator as u16), Sequence(sequence), Address(address))
    })
}

impl Logs {
    pub fn new(disk: &Arc<tallyline_store::Index>, number: u8) -> Self {
        Self(Table::new(disk, number))
    }

    /// Takes a record that is later than any other of its log.
    pub fn add(
        &self,
        validator: ValidatorIndex,
        Sequence(sequence): Sequence,
        address: Address,
    ) -> Result<()> {
        let (key, position) =
            ([validator.0.into(), sequence / ROW_RECORDS], (sequence % ROW_RECORDS) as usize);
        let add = |Row(addresses): &mut Row| {
            addresses.resize(position, 0);
            addresses.push(address.0);
        };
        if position == 0 {
            self.0.insert([(key, Row(vec![address.0]))]);
            return Ok(());
        }
        self.0.update_or(key, || Ok(Row::default()), add)
    }

    /// A log's first `limit` records from `from` on, across holes.
    pub fn from(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        limit: usize,
    ) -> Result<Vec<(Sequence, Address)>> {
        let (validator, mut row, mut found) = (u64::from(validator.0), from.0 / ROW_RECORDS, Vec::new());
        while found.len() < limit {
            let wanted = (limit - found.len()).div_ceil(ROW_RECORDS as usize);
            let rows = self.0.scan([validator, row]..=[validator, u64::MAX], Direction::Ascending, wanted)?;
            let Some(&([_, last], _)) = rows.last() else { break };
            row = last.saturating_add(1);
            let held = rows.into_iter().flat_map(records).map(|(_, sequence, address)| (sequence, address));
            found.extend(held.filter(|&(sequence, _)| sequence >= from));
        }
        found.truncate(limit);
        Ok(found)
    }

    /// Every log's records in order.
    pub fn all(&self) -> impl Iterator<Item = Result<(ValidatorIndex, Sequence, Address)>> {
        self.0.walk([0; 2]..=[u64::MAX; 2]).flat_map(|row| match row {
            Ok(row) => Vec::from_iter(records(row).map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    pub fn table(&self) -> &dyn Layered {
        &self.0
    }
}
